# Leads that nobody has followed

Independent tests of af424dcd, and of the first fixes to it, left these. None has been shown to repeat. A lead that is followed gets a page, or is deleted.

## By reading

- Directors compare digests only at a checkpoint, and [no operator is told if they differ](../what-a-stolen-key-can-still-do.md). So one faulty director could announce a wrong one.
- A halt for fuel may drop the sums of rewards that the rules took in their last ticks.
- `change` may skip its check for the last working gate if another kind of part is already wholly down.
- With 64 cues open, a call to go off air is refused.
- Godot may draw a small newcomer at full height.
- The C library keeps only 33 streams.
- `--keep-history 6m` means minutes, where an operator may mean months.

## Seen once or twice

- `operate revoke` with an old `tickets.pub` revived a retired key.
- A trial `restore` in the operator's folder rewrote `store`, and `repair` then shipped that file. `status` complained, and nothing was lost.
- A segment just after a switch had no double.
- A running leader aborts on reading a rotten log entry, and recovers when it is restarted.
- One client got two ticks 2.3 s late as a machine came back.
- `upgrade --take-over` on gathered folders said "is up to date", and carrying them back then opened a branch.
- `parts_start_on_full_disks…` once had no input accepted after all parts with disks had restarted, on a starved computer.
- `a_budget_of_100_kbit_holds_through_a_drain` and `rules_and_players_get_each_cue_once_across_changes` each failed once while the twin for inputs was being built.
- A returning gate took about 130 s to regain its share of 48 players. The manual says about 80.

## Fixes that no independent test has tried to break

- All of the page's and the console's, and the clients': cues, stamps, the view, large venues, and C, C# and Godot. The Godot add-on has only been compiled since.
- A crowded tick (L1) and a takeover's lapse (J12) were only read.
- In the store: M4, M6, R7 to R10, TO8, the feed and the broadcast. In operations: layouts, keys, full disks and damaged ledgers, and Kubernetes.
- The fixes to those tests' own finds: BG1, BR1 to BR3, BO1, BO2, and BK1 to BK4.
- A switch's vote in rounds, and pruning after an upgrade.
- All the twins, the threads that stand in, and the shorter wait for a mark's second disk.

## Tests that a review found less strict, and that are still so

- Three tests of the gate [pass by their dice](bug-tk3-a-reload-spent-the-allowance.md), and its rig keeps an old client's fetch so that their load is unchanged.
- With the twins, `a_tick_that_misses_a_round_is_not_covered_on_a_low_budget_and_takes_one_heartbeat_for_each_step` allows 248 heartbeats for 139, and no longer bounds needless cover on the full budget.
- `an_input_that_is_copied_to_a_dead_partner…` allows 120 ms for 20, as its copy now leaves at once. It should also assert that those inputs are accepted.
- A rehearsal lets a player's last silence begin up to 1 s earlier at a run's end, if their packets were relayed.
- The ignored model of a switch with five voters and all steps has no later rounds.
