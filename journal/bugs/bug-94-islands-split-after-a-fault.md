# Bug 94: islands were left split (partly open)

**How it showed.** In `chaos.toml` with 400 nodes, 91.5% of bodies were on one node with their island, against 95. It fell to 25% for some seconds after a log leader was paused.
Three earlier runs on 12 nodes had 86 to 90%.

**Cause.** Neither the nodes nor the fault. At about that time the pit grows past a node's budget of 1,500, and from then on the guard counts few bodies. But the pit jumps, and a mosh brushes against it,
so its size flickers: in a run that we traced tick by tick, between 1,365 and 2,136. The planner sees one tick in six. It cut the pit when a survey found it large, and gathered it only when one found it
within the budget. Each tick in which it fitted then counted 1,200 split bodies, and those ticks were all but 9 of the split bodies of the run.

**Fix.** An island is kept whole up to a quarter past the budget, whether or not it is whole already. And one that was kept whole stays together for 2 s after it has become part of a larger one (`placement::swallowed`).

**Tests.** `a_pit_whose_size_flickers_about_the_budget_is_whole_whenever_it_fits` had 94.3%, and has 100. Over three sizes of that crowd and three seeds, the worst went from 85.9% to 99.9.
The first case could not be run again as it was: on a crowded computer 400 nodes let in only 1,331 players.

**Cost.** A tenth more handoffs in such a crowd. A lot can be as large as before, half past the budget, and is so for longer.

**What failed.** We first blamed the plans that are not made while the log or a director recovers, and showed 88% after 2 s without any. But that run had no such gap. With 400 simulated nodes and the faults of `chaos.toml`
the longest was 18 ticks, and while a majority is lost no tick passes. `no_fault_holds_up_plans_for_a_second` now holds the cluster to that, and `islands_are_whole_two_seconds_after_a_fault_that_holds_up_plans_for_one` allows it the whole second.
Either half of the fix alone left 92% or 98% in the worst seed.

**What is left.** After 2 s without plans, the first plan takes a third of a second to hold, and that second misses the guard. `islands_are_whole_as_soon_as_a_fault_is_over` showed that, and passes since [a thick crowd that fits a node is not cut](bug-islands-in-a-thick-crowd.md). Where the crowd is cut the bug remains: `islands_in_a_crowd_that_is_cut_are_whole_as_soon_as_a_fault_is_over` is expected to fail. The other two tests have such twins too.

**What failed for that.** No plan can hold sooner than a third of a second after its survey, so only the last plan before the fault could help, by placing more of the bodies near an island with it. That second has 87.6%.
With two or three times the margin it had 91.4, and with twice the look ahead 87.9. With four times both, and lots of twice the budget, which puts this whole crowd on one node, it had 93.9. None reaches 95, so none was kept.

**Since then** [an island's reach](../the-reach-of-an-island.md) has replaced `swallowed`, and that test passes. But of seven seeds, three have 60 to 78% in that second, so `islands_in_any_crowd_that_is_cut_are_whole_as_soon_as_a_fault_is_over` is expected to fail.

**Review.** That test had been eased to a gap of 1 s, and is restored. Sixteen single faults of a director or an owner held up plans for 24 ticks at most, but storms on one to three nodes did so for 2 s and more in 9 shows of 88.
The planner's change was read only. On quiet cores `chaos.toml` with 400 nodes passed even before the fix, so it cannot confirm it.
