# Ticks stayed late for seconds, on machines that were mostly idle

**Who found it.** An independent test, with an oversold house on 80 machines.

**How it showed.** Ticks were late for 6 to 15 s after each single fault. Owners were on 7 sim machines of 15.

**Cause.** A slow machine gave its lanes to idle nodes, however full their machines' networks were. Those machines became slow in turn. Lanes also asked for halos that were only queued. See [the measurements](../lanes-that-fell-behind.md), which are of a model.

**Fix.** A slow machine gives up work only while the others have room, owners are evened out over machines, and a halo is asked for only when it is needed.

**Test.** `slow_machines_keep_the_lanes_that_would_crowd_the_others`, and `retries_after_a_machine_has_stalled_are_few_and_die_out_within_a_second`.

**Cost.** In a large show a slow machine keeps some lanes. The first halo that a stalled neighbour owes is asked for 8 ms later.
