# The doors shut again as they opened

**Found by** the simulator, on a new deal.

**How it showed.** The load had fallen to 2%, and the doors opened. Two ticks later they shut for another 1.7 s.

**Cause.** Within 10 s of a full house, a director shuts the doors at once if the control group says that someone has found no place. That word also covers those who found the doors shut, and one such came just after the opening.

**Fix.** It shuts them at once only if someone is being kept waiting.

**Cost.** None is known.

**Test.** `a_node_with_no_time_to_spare_closes_the_doors_thins_only_then_and_recovers`, on its present deal.
