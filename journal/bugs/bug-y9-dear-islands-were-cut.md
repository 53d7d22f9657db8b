# Y9: islands that fit a node were cut for their time (partly open)

**Who found it.** An independent test, with a crowd of 12,000 and a full house that nothing was tuned to.

**How it showed.** Since lots were [sized by time](../lots-by-time.md), 68 to 76% of bodies were on one node with all of their island, against 95. `two-tides.toml` had 83%.

**Cause.** An island of 3,000 in a crush takes more than one thread has. It was cut at 20 ms, and from 16 ms nobody who was about to touch it was placed with it. In a thick crowd nobody was at any size.
And dear crowds were cut into up to three times as many lots, with as many more cuts.

**Fix.** A node [shares a heavy pass among three workers](../a-pass-in-strips.md), and lots stay at 3,000 bodies until those are busy. Who goes with an island is decided by [its reach](../the-reach-of-an-island.md). The guard and its measure have not changed.

**Tests.** `islands_of_up_to_3000_dear_bodies_are_whole_and_no_worker_misses_a_frame`, `a_lot_whose_owner_has_no_time_for_its_other_workers_is_cut_within_a_second`,
and in the simulator `a_pass_that_is_too_long_for_one_worker_is_shared_and_closes_no_door`. `a_thick_crowd_whose_islands_flicker_is_not_passed_to_and_fro` and
`islands_in_a_crowd_that_is_cut_are_whole_as_soon_as_a_fault_is_over` were expected to fail, and pass, but only on five and four seeds of seven. Each has a twin over all seven that is expected to fail.
A standing crowd that becomes one giant island is gathered on one node and then cut again, which takes up to 4,000 handoffs a second for 4 s.

**On real processes.** `two-tides.toml` on 32 cores, with fresh seeds, three runs each in turn, in release builds without link-time optimisation. The later build has other fixes too. The reports were not kept.

| | Verdict | Whole by heir, % | Server cores | Handoffs a second |
|---|---|---|---|---|
| cf3f1151 | Fails three times | 82.1, 80.6, 82.6 | 14.8, 14.7, 14.1 | 4,337, 3,852, 3,832 |
| 702ab1df | **Passes twice,** with 40 guards of 40 and no late tick | 99.1, 99.1 | 13.6, 13.2 | 2,651, 2,149 |
| 702ab1df, while the host took over half of the time | Fails, with 669 late ticks and an overload | 87.0 | | |

Runs on 13 cores of a computer that was full had 79 to 93%, and were void: strained nodes offer one worker, and their islands are cut.
Seven runs of `club.toml` had 2.2 to 3.7 cm of overlap along cuts, against limits of 4.8 to 5.2.

**Cost.** A heavy lot takes up to three processors of one machine, and a plan takes half as long again.

**What is left.** A thick crowd that no node could step: `all_of_a_lasting_island_is_on_one_node_in_a_thick_crowd_that_no_node_could_step` is expected to fail.
And machines that have no processors to spare cut dear islands as before: `islands_of_up_to_3000_dear_bodies_are_whole_on_nodes_with_one_worker` is expected to fail.
