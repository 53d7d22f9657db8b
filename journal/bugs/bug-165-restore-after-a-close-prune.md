# Bug 165: after a close `prune`, `restore` forgot the answers from before the cut

**How it showed.** Found while other bugs were being fixed, in the story `prune-killed` on a busy computer. `prune --older-than 1s` had cut after tick 1500 of 1560. After `restore`, an input of tick 1500 that had been accepted 17 s before was told `TooOldToTell`. It had no second effect.

**Cause.** `restore` takes the answers from the last 65 s of segments, and `prune` had deleted those.

**Fix.** Before it stores its opening, `prune` copies the inputs of those segments to `inputs/`, without their events. `restore` reads them, and copies them with the rest. A later `prune` deletes them once history has gone on for 65 s.

**Test.** `a_restore_knows_the_last_minutes_inputs_however_close_and_however_often_history_was_pruned`.

**Cost.** A new kind of file in the store, which older builds pass over. Up to 66 s of inputs outlive a close cut.

**Not chosen.** Inside the opening they would be hundreds of megabytes at a full house, in a file that every reader unpacks.

**Review.** On real processes, history was pruned close to its end and restored, and every accepted input was sent again. All 400 kept their answers, where 749d659 forgot 334 of 410. So they did in the audit's S3 store,
in a world of e83258b before and after `upgrade`, and through a second prune and restore. `prune-killed` and four more stories of `prune` pass, once each. Nothing was run with a crowd. No test was eased.
One thing is looser than said above: while every prune cuts close, the newest 33 files of `inputs/` stay, however old they are. Their answers were right.
Now they go by their age too: `inputs_that_were_set_aside_go_once_they_are_old_though_every_prune_cuts_close`.

**Review** of that. It was read, and deletes only files that end 65 s before the cut. `prune-killed` passed once on real processes. No test was eased.
