# Leads that nobody has followed

Independent tests of af424dcd, and of the fixes to it, left these. None has been shown to repeat. A lead that is followed gets a page, or is deleted.

## By reading

- A halt for fuel may drop the sums of rewards that the rules took in their last ticks.
- `operate revoke` keeps a retired key, and exits 1, if a thief has put it back in force before the bundles were updated.
- `change --shards 65 --dry-run` passes, though the planner's limit is 64.

## Seen once or twice

- At a full house, one player once got a final tick at 915 ms. In a zone's cut some got theirs up to 1.3 s late as they changed gate, while their bots stalled for 1.1 s.
- In one full house, two inputs were stamped ahead by players nearer than 250 ms.
- A storm once answered `Full` with 19 of 22 inside, while its harness stalled.
- One accepted input vanished from provisional state for a moment, at 30% packet loss.
- Chromium at 280 ms, with 4% loss and 55 inputs a second, had 62% refused on a loaded computer.
- A trial `restore` in the operator's folder rewrote `store`, and `repair` then shipped that file. `status` complained, and nothing was lost.
- A running leader aborts on reading a rotten log entry, and recovers when it is restarted.
- One client got two ticks 2.3 s late as a machine came back.
- `upgrade --take-over` on gathered folders said "is up to date", and carrying them back then opened a branch.
- `parts_start_on_full_disks…` once had no input accepted after all parts with disks had restarted, on a starved computer.
- `a_budget_of_100_kbit_holds_through_a_drain` and `rules_and_players_get_each_cue_once_across_changes` each failed once while the twin for inputs was being built.
- A returning gate took about 130 s to regain its share of 48 players. The manual says about 80.

## Fixes that no independent test has tried to break

- C# and Godot. The Godot add-on has only been compiled since af424dcd.
- A crowded tick (L1) and a takeover's lapse (J12) were only read. So were the shorter wait for a mark's second disk, and a trial's pruning.
- In the store: M4, M6, R7 to R10 and TO8. In operations: layouts, keys and Kubernetes. A switch's vote was never made to split.
- The order of a busy shard's inputs, passes in strips, the tree of closed zones, the spread of rolls, and the budget's headroom.
- Narrow and full paths, a partner's cover and stale pulls were only read.
- A set list's version, and a native program's saved cues.
- The fixes to those tests' own finds: BG1, BR1 to BR3, BO1, BO2, BC1, BS1 and BS2.

## Tests that a review found less strict, and that are still so

- Three tests of the gate [pass by their dice](bug-tk3-a-reload-spent-the-allowance.md), and its rig keeps an old client's fetch so that their load is unchanged.
- With the twins, `a_tick_that_misses_a_round_is_not_covered_on_a_low_budget_and_takes_one_heartbeat_for_each_step` allows 248 heartbeats for 139, and no longer bounds needless cover on the full budget.
- `an_input_that_is_copied_to_a_dead_partner…` allows 120 ms for 20, as its copy now leaves at once. It should also assert that those inputs are accepted.
- A rehearsal lets a player's last silence begin up to 1 s earlier at a run's end, if their packets were relayed.
- The ignored model of a switch with five voters and all steps has no later rounds.
- `some_switch_costs_a_player_no_final_tick` switches until one does, so it would pass if most did not. The strict test is of the log's seals, in virtual time.
- No oracle judges a provisional pass that is shared among threads.
- `a_leader_that_begins_to_lose_a_third…` counts a director's election as a hand-over.
