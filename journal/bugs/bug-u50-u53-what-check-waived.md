# Bugs U50 to U53: `check` waived more than the promises do

**Who found it.** A review of the history and the journal, which set each check beside its promise.

**Cause.** Each allowance was made for a measurement that was too coarse, or after a run had failed, and was never taken back.

## Undone

| Was | Is | Test |
|---|---|---|
| An input might be accepted 10 ms late, as the venue's clock is not the bots' | A guard allows none. A pong cannot arrive before it is sent, which bounds each gate's clock with no constant | `an_input_that_is_accepted_a_millisecond_late_by_every_gates_clock_is_counted` |
| P6's 2 s were not held near any late tick, nor for 4.3 s after a fault | A guard counts those too, and is waived only as any other is | `a_slow_spell_waives_nothing_about_an_intent_and_a_fault_only_its_2_s` |
| No intent ended too soon while any gate was under a fault, or stalled, as the bots did not record which gate was spoken to | They do, and the guard counts one whose player went on speaking to a sound gate | `a_gates_fault_excuses_no_intent_whose_player_another_gate_heard`, `nor_does_its_stall` |
| Playing again left out any return in which a packet was lost | Every return counts | `a_bad_line_waives_nothing_about_playing_again` |
| A final scene might lack 1% of the 30 nearest | None, by the rounded places that gates go by | `a_final_scene_may_lack_none_of_the_30_nearest` |
| 95% of the provisional nearest and of the next 200 were enough | 99%. A state that never comes is one that is too old, and that is promised at p99 | |
| The size of bodies was not checked | It is, from a second after each has landed | `the_size_of_bodies_is_that_of_the_replay` |
| Islands were judged by the fourth reading of their guard | By the first too | See below |
| A run passed with its checkpoints damaged or gone, or with no events of the directors or of a shard. An independent test of the operator's tools found that | It is void | `a_run_whose_evidence_is_missing_or_damaged_does_not_pass` |
| One simulated test held a budget of 100 kbit to 102 | To 100, and it passes | `long_cues_reach_far_players_on_thin_lines_in_time_though_their_gate_dies_pauses_or_drains` |

The first two are guards, and not breaches of P3 and P6, because a starved computer can cause them. Either fails a run. The tests on real processes assert only that no promise of safety is breached.

## What then fails

**Islands.** By the first reading, five of [thirteen scripted crowds](../lots-by-time.md#the-planner-on-scripted-crowds) had 36 to 78% of their bodies with all of their island, against 95.
`all_of_a_lasting_island_is_on_one_node_in_a_thick_crowd` showed that. A plan takes effect nine ticks after its survey, and at the threshold of percolation a large island gains strangers in nearly every tick.
Surveys twice as often, smaller budgets and entourages [were tried](../what-has-lasted-a-second.md) under other readings. It is [mended where one node can step the crowd](bug-islands-in-a-thick-crowd.md).

A far player on a lossy line can also miss the 2 s for playing again, which [is listed](bug-87-a-far-browser-is-slow-to-return.md).
The reports in `benchmarks/runs` were judged by the earlier check. Among those that passed, the least shares are 98.4% of the provisional nearest and 96.2% of the next 200, so some would now fail. Their lower quartiles are 99.5 and 99.8%.

## Where the stricter check was wrong

- **Overlap along cuts keeps its 1 cm.** It is measured in the replay, which is uncut, and P8 holds the cluster to that to the bit. So no seam can hide in it. With no allowance it tosses a coin:
  of 78 reports that passed, 37 have more overlap along cuts and 41 do not, and the median difference is 0.00 cm.
- **A simulated player does not leave by whim between the healing and being served.** The oracle blamed the venue for not serving one who [left each time that they were let in](bug-99-shut-out-after-an-overload.md#the-same-seed-and-a-wrong-oracle).
- **Stamping ahead just after a delay has fallen.** A client cannot learn that its way is shorter before a packet has gone that way. The promises have that exception, and the one for the whole crowd while two gates send.

## Mended before

`twice-the-load.toml` overloads a cluster with no lane spared, which `too-much.toml` does not. Bug 205's test is no longer an expected failure, and fails at any late tick.
The audit sees [one late gate](bug-179-spectators-at-a-gate-that-is-out-of-touch.md) again.
