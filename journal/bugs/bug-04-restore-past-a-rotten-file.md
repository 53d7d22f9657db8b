# Bug 4: one rotten bit, and `restore` dropped all later history

**How it showed.** With one bit flipped in an old segment, `restore` went back to there, without any later player, ban or dismissal. In the first segment, or in an opening, it failed.

**Cause.** A checkpoint had bodies, but only the tick events said whose they were, and who was banned. So every segment was needed.

**Fix.** Each of history's checkpoints is stored with its *register*: the `Residents` and the schedule as of that tick. Every control replica works it out as it seals that tick, and the archive on duty asks
for it, and stores no checkpoint without it. Where `restore` meets a lost or damaged file it goes on from the next sound checkpoint, and names the file. It does not pass a fork.
The register follows the bodies in the same file, so the format is still the second.

**Tests.** `a_restore_keeps_answers_calls_and_cues_though_the_first_segment_has_rotted`, `a_restore_needs_no_opening_that_has_rotted`, `a_history_that_ends_in_any_tick_has_the_residents_that_the_control_group_had`,
and the stories `restore-hole` and `restore-rotten-segment`.

**Cost.** Two inner messages. Each control replica encodes the register every 10 s, on the thread that seals. A checkpoint grows by its players' names, the bans and the record of calls. None of that was measured in a full house.

**What we did not do.** The archive could have kept the register itself, by following what it writes. But one that takes over may be unable to read what came before: after a hole, or with a store on each machine.
Damage after the last sound checkpoint still ends the history there, at most ten seconds early, and `restore` says so.

**Review.** A history that e83258b wrote has no registers, so one rotten segment still ended a `restore` of it there, with exit code 0 and no word of bans. Now it goes on from the next segment if a later checkpoint has the bodies.
Only the joins and calls in the damaged ticks are lost, which no other file has, and a set list that ran then is stopped. `restore` names those ticks and says to make their calls again, as it now does for a tail that it cannot use.
The test is `a_restore_keeps_the_later_players_and_bans_of_e83258b_past_damage_and_names_the_ticks_that_are_lost`, and a world with three such gaps was run with 300 bots and restored again. The two tests that first showed the bug pass unchanged.
`upgrade` also said that build e83258b replays the earlier history, which that build refuses to do once a later stretch has other rules. It now names this program.

**Closed.** What was left is data that e83258b stored once. If the logs are there, `upgrade` saves it: the opening has every ban, and a later `restore` needs no earlier file. If only the store is left, the bytes are nowhere, and `restore`
names exactly the ticks that are lost. `a_ban_in_a_rotten_segment_of_e83258b_is_named_by_restore_and_saved_by_upgrade` asserts both, in place of the expected failure. No code changed.

## Damage after the last checkpoint

**What today's files cannot give.** The bodies of a later tick follow from the inputs of the lost segment, and no other file has those. Later segments have only digests of the result. To step on without them would give other states under the numbers of final ticks.
Joins, moves, cues and changes to the venue build on what the lost ticks held. So without a second copy of the segment, as below, the world ends before the damage.

**What they can.** A ban, an unban, a removal, an appointment, a dismissal, the ticket keys, the doors and the queue's rate each set a value, whatever it was before. `restore` now takes those from every sound segment of the same generation past the damage, and lists them.
It stops at a fork. They are in the findings, so a second `--take-over` lists them too. The test is `a_restore_keeps_the_calls_of_every_sound_segment_past_damage_after_the_last_checkpoint`.

**Cost.** The findings have a new field. Such a call holds, and is in the record of calls, though the feed and `replay --calls` lack its tick.

## Doubles

**Fix.** After an upload, the archive writes each segment again, to one of eleven files in `doubles/`. So does an archive that fetches segments for its own copy.
`restore` reads a double in place of a segment that is damaged or missing, if it names the file before it, and the file after it does not. So one that is left from another course stands in for nothing.
The copy of history gets the sound bytes, and so does a store that is taken over. `prune` deletes the doubles of what it deletes.

| Not chosen | Why |
|---|---|
| A second file for each segment, deleted after the next checkpoint | Archives need no right to delete |
| Parity over the segments since the checkpoint | It is written as often and is as large, and mends only one |
| Reading the other archives' copies | `restore` cannot reach their machines, and a shared store has none. The docs say how to take a file from one |
| Counting an upload only once its double is stored | A store that refuses to overwrite, or a thin link, would hold history up |

**Tests.** `a_restore_goes_past_a_rotten_segment_after_the_last_checkpoint` on real processes, `any_of_the_segments_since_the_last_checkpoint_are_read_from_their_doubles_and_mended`, `a_double_of_another_course_stands_in_for_nothing` and `prune_leaves_no_double_of_what_it_deletes`.
Three older tests, and the stories that damage a young segment, now delete `doubles/` too, so that they still meet the damage.

**Cost.** Each segment is uploaded twice, and a store is larger by eleven segments. Neither was measured in a full house.

**Beyond that.** A segment has no double for a moment after it is stored, while history is catching up, or if an earlier release wrote it. Then, or if both copies are lost, the bytes are nowhere.
