# Failures in CI

Every failed job of a full run, with its cause. A later pass does not take a row away.

## 39dbb647

The first run with the fixes to af424dcd. It had 18 of 32 cores, while builds and other tests used the rest and the same disk. 3,485 passed and 14 failed, in 2,255 s.

| Job | Cause | What was done |
|---|---|---|
| `lint names` | A new test's name began with "it" | Renamed |
| The three `released::*_is_upgraded_whole` | A cue has a new field, which no release wrote | The test bounds that field, and compares the rest |
| `a_restores_last_sync_leaves_a_note_to_go_on_from_and_no_key_in_it` | `restore` now writes to every replica's folder, and the test had made only one | The test makes them all |
| `a_node_with_no_time_to_spare_closes_the_doors_thins_only_then_and_recovers` | A real bug, which a new deal brought out: late word of a joiner who had found the doors shut closed them again | Fixed |
| `two_gates_that_lose_half_their_time_cost_no_tick_after_three_seconds` | An expected failure that did not show. One show in fifteen has it, and it looked at 30 | It looks at up to 150 |
| The audit's `restore-killed`, five tests of `ids.test.ts`, and `machines_that_share_only_a_plan_strike_each_fault_once_and_their_records_join` | All failed in the same 32 s. Seals took seconds, the API answered 203, and the doors shut. Two browser tests outside this run failed then too. We infer that the disk stalled under other work, and did not prove it | Nothing. A disk that stalls for seconds can still fail tests on real processes |

## a139e0ef

Alone on 32 cores. 3,563 passed and 2 failed, in 1,295 s. Both failures came from [one fix](bugs/bug-many-zones-and-a-deep-block.md), after which only its own crate's tests had been run.

| Job | Cause | What was done |
|---|---|---|
| `only_the_operator_can_put_anything_large_before_the_log` | Its large venue had 12,000 zones, which is now refused | It has 1,000 with long names, and the same limits |
| `one_who_is_built_on_from_wall_to_wall_and_up_to_the_ceiling_is_moved_upstairs` | It asserted that one who stays inside a block with headroom is never moved, which was the bug | It asserts that they are put on top of it, and that one who is on top is not moved |

## a6b42f37

The first run with the twins, beside builds and other tests. 3,628 passed and 7 failed, in 1,944 s.

| Job | Cause | What was done |
|---|---|---|
| `a_newcomers_first_inputs_show_as_soon_as_anyones` | [An old bug](bugs/bug-a-stray-leave-threw-a-player-out.md), which a new deal brought out | Fixed |
| `a_fleet_with_small_lots_strikes_each_fault_once_and_its_records_join` | A fault on two leaders struck one. We infer that the other group was changing its leader, on a starved computer | Such a fault waits for a sound group's leader |
| `an_overload_of_eight_times_what_it_can_do_makes_no_tick_late` | The new, quick hand-over also took the lead from a leader that only its own load slowed | Fixed |
| `two_seconds_after_everything_is_back_answers_are_quick_again` | With every input sent through two gates, a shard fell behind again each time that it had caught up | Clients copy few inputs for a while after that |
| `retries_after_a_machine_has_stalled_are_few_and_die_out_within_a_second` | [Late halos and frames were sent twice](lanes-that-fell-behind.md) | Fixed |
| `a_gate_that_stops_costs_far_players_on_a_lower_budget_no_more_inputs_than_the_guard_allows` | An expected failure that the twin for inputs has mended, in all 32 shows | It is a test |
| `no_cue_is_late_and_the_band_stays_in_view_when_a_gate_or_the_logs_leader_fails` | [A covering partner had no room for a long cue](bugs/bug-a-partner-has-no-room-for-a-cue.md) | Fixed later |

## 125067c3

Beside two release builds and some tests. One test failed, in 1,768 s.

| Job | Cause | What was done |
|---|---|---|
| `a_budget_of_100_kbit_holds_and_no_long_cue_is_late_when_a_gate_dies_pauses_or_drains` | One show of 270 sent a player 100.6 kbit in a drain. The old gate had left room for the next gate's first frame, but not for that gate's bucket and the next partner's welcomes, and went on sending the far crowd | The far crowd now gives way to both buckets |

## 702ab1df

Beside builds and other tests, while the host took up to a third of the time. We stopped it after 2,080 s, with half of the simulator's tests and most crates' own still to run.

| Job | Cause | What was done |
|---|---|---|
| Two tests of `visiting.test.ts` | The venue closed its doors as overloaded, at a load of over 500, and the page did not get in again. We did not trace it | Open |
| `a_budget_of_100_kbit_holds_and_no_long_cue_or_tick_is_late_while_sound_gates_cannot_hear_each_other` | One show sent a player 100.2 kbit | [Every budget leaves room for what a partner sends unbilled](a-budget-that-held-by-luck.md) |

## 593b3f6b

Beside two builds at a low priority, while the host took up to a third of the time. 3,746 passed and 3 failed, in 1,837 s.

| Job | Cause | What was done |
|---|---|---|
| "the console runs, pauses and skips a set list" | It filled the hidden file input without the button, which now says which list to replace | It presses the button |
| `the_protocol_imports_nothing_else_of_the_crate` | A message used a constant of `timeouts` | The constant is beside the message |
| `all_get_in_and_calls_are_answered_though_each_control_replica_is_cut…` | It wanted over 10 bans of a steward who throws dice, and one show had 10. Every call had its answer within 12 ms | It asserts that each call is answered before the next is due, which the count had stood for |
