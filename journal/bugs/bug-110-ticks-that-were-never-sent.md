# Bug 110: a gate without its lease said that it had sent ticks

**How it showed.** In the simulator a gate lost the log, and its players moved to their partners. The farthest got two final ticks 1.1 s after their start, and only by asking.

**Cause.** A gate tells its partners up to which tick it has sent to all its players. Without a lease it sends nothing, so that stood still, until its last player hushed it. It then leapt to the present. That
player's partner was covering 100 ms behind, took their hello in the same moment, and went on from the present too.

**Fix.** Without a lease the figure stands still, whoever is left.

**Tests.** `a_gate_without_its_lease_does_not_say_that_it_has_sent_any_tick`. It first showed in `a_gate_that_stops_serving_for_want_of_the_ban_list_costs_no_final_tick`.

**Cost.** None.

**Review.** Read only. Nothing was found.
