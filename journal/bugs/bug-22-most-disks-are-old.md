# Bug 22: two old disks of three lost acknowledged entries, and nothing was said (partly open)

**How it showed.** One replica was down, and the disks of the other two went back a second. All 447 inputs that had been accepted in that second were gone, or a ban was. The group went on.

**Cause.** Inside the group nothing can tell. From outside, a shard was doubted only when it was 2 s behind the control group, and only by a leader, whose election had already spoilt the third disk.

**Fix.** Rule 7 of [recovery](../../docs/recovery.md). The control group and the shards keep marks of each other's last committed entries, in memory and on their disks. When most of a group have restarted, they stay suspect until
some log reaches the mark. So nothing is written, and the right folders can still be put back. A leader that hears of a mark later, from a replica that was away, stops then. And `upgrade` refuses logs that end before any disk's mark.

A leader sends its marks in the same turn as its answers, and before them, so no gate knows more than a running control replica.

**Second fix.** At first a control leader also stopped on a director's bare word of a later final tick. So a stolen director's key could stop the group until it was restarted, which SECURITY.md had said that it could not. And gates, sim nodes and archives were not asked at all, though they may outlive the logs' machines.
Now each update from the control group has a *receipt*: its last committed entry, hashed with a secret that only its log holds. Every part shows its latest with each pull, and gives it up only to a replica that holds that entry. A leader that lacks it stops, however far it has gone since.
It costs about 30 bytes in each pull and 40 in each update, and 16 in the log. Tests: `a_world_whose_disks_all_go_back_together_stops_if_a_director_or_a_gate_has_seen_later_ticks`, and the one after it.

The rule only refuses witnesses, so the old argument for safety stands. The model shows that it stops two rewound replicas of three. The adversary gives every replica the latest mark at each step, and no sound group stops.

**Third fix.** When every part had restarted, nobody asked the archives, though a checkpoint on one's disk or a segment in the store could be of ticks that the logs lacked. The venue went on, and made those ticks again.
Now an archive keeps a receipt in each checkpoint's file, and at the end of each segment. The control replicas ask for them, and take them for marks, so the group stops before it writes, and names the folder or store. A stolen key can make no receipt.
If no running part has one, the group waits up to 5 s for the archives, and only a second once half have answered. An archive waits 2 s for a store that hangs, and tells of it later if need be.

One archive's folder from [a snapshot that has run](bug-24-a-disk-of-a-copy.md) is, to the byte, the one disk that has not gone back. A group that has not gone on yet stops for either, as a stall is better than a loss, and goes on by itself once that folder
is emptied. One that is running [refuses it](bug-141-a-part-of-a-copy-stops-the-show.md).

It costs about 40 bytes in each checkpoint and segment, 10 in each pull and update, a listing of the store when an archive starts, and three or four questions to each archive before a cold start.
Tests: `a_world_whose_logs_all_go_back_stops_before_it_writes_if_an_archives_disk_or_its_store_knows_better` and the four after it, the last of `log::tests::copies`,
and on real processes `when_all_else_has_gone_back_one_archives_folder_or_the_store_stops_the_venue_and_says_so`.

**What cannot be told.** Take a power cut at time T, after which some disks go back, and one at an earlier time S with no harm to any disk. If no surviving byte was written between S and T, the two leave the same disks, and no process
runs to remember. After the second the venue must go on (P10), so it does after the first. That is so if all disks go back together, or all that have been written since S.
A mark of a clean stop does not help: a backup that was taken after a clean stop has it too.
Nor does an archive or a store that is out of reach: the venue must start without them. When it is back it stops the group, unless the lost time had a start of its own. Then it is just what a copy would have left, and is refused as that.

**Tests.** In `log::tests::lost_logs`: `a_group_with_two_rewound_disks_of_three_stops_and_loses_nothing_once_they_are_put_right`, and the three after it, of which one is expected to fail.

**Cost.** A new inner message: about 400 a second from each shard's leader, and 100 a second for each shard from the control leader. A few bytes in each write. After most of a group have restarted, it waits for a majority of another group.

**Review.** Without the marks its four tests fail. No storm of three or five, on new seeds, was left stopped, and a new one checks that no sound group ever says that it has lost entries. By reading: no gate or sim node can send a mark or raise a
director's last final tick, and `upgrade` and `restore` begin without marks.

**Review** of the receipts, by reading only. A sound leader holds every entry that has one, a deposed leader is freed when it catches up, and `upgrade` and `restore` draw a new secret, so an old receipt stops nothing.

**Review** of the third fix, on real processes. With every log put back, the venue stopped and named the store, or the one archive's folder that knew better. Without the fix it went on, and a confirmed ban was gone.
A sound cluster went on, with every ban, after a restart of everything with one machine missing, wiped or old; with every archive wiped or old; with only one archive; with the store gone, failing or silent; and after `prune` and `upgrade`.
A missing archive cost 1 s, a silent store 2 s, and both 3 s. Fourteen of the operators' stories passed, among them those of `restore`, `claim` and a world of e83258b.
But it waited for good where it had not before: with two archives of three down, and with one of two. And a backup that was put back into new folders still went on without the ban, as it takes itself for a trial.
One older test, of `upgrade`, now hides the store while its rewound disks run. It asserts what it did.
Now the wait has an end, however many archives answer:
`a_sound_world_goes_on_after_a_power_cut_though_no_archive_comes_back`.

**Review** of the bounded wait, on real processes. There was a leader after 1.5 s with one archive of two down, and after 5.4 s with two of three. Old logs still stopped for the store, and for one folder.
When every archive started 9 s late, over 30 ticks were made final a second time before the group stopped.

The audit has since hit that gap on real processes: `two-rewound-control` lost a ban that was 10 ms old, and `two-rewound` probably did the same to two inputs.

**Fourth fix.** A reply now waits until a disk beyond the majority knows of its commit (`log::held_replies`). So no two disks of a group of three, nor three of five, can lose it in silence, however fresh it is.
A call waits for its mark on the disks of a majority of some shard, which write at once for that. An input or a join usually waits only for the last replica of its own group. If that is down or 3 ms late, the other group is asked to write.
A group that restarts now hears a majority of every other group, if they speak within 500 ms, as only one may have the mark. No rule of consensus changes: replies are only later, and there are more writes of the hard state.

A majority that can reach no other disk answers after 500 ms all the same. At first it never did, and two older tests showed a shard that was cut off from the control group and from a replica giving no answers.

A backup in new folders used to take no notice of a shared store. Now it stops like any old disks if that knows better, and a trial needs a store of its own, as it always did to keep its history.

Tests: `an_input_is_not_lost_in_silence_though_the_power_fails_as_it_is_accepted_and_its_disks_go_back` and the three after it, and `a_backup_in_new_folders_stops_while_its_store_knows_better_and_runs_with_one_of_its_own`.

**What that left,** until the fifth fix. If all of a shard's disks went back by under 40 ms in a power cut, no other had been written.
To have every input wait for the control group's disks was tried, and that test then passes. It was not kept: each answer then takes a second sync, and the control disks sync up to 120 times a second for each shard.
On real machines acknowledgements already take 39 to 50 ms of their 50, and more in a full house, so ordinary shows would break that guard. Seals do not wait either, as every tick would be later.

What it costs, in virtual time with syncs of 1 to 3 ms, from an input's sending to its answer at p50 and p99. No real disk has been measured.

| | Before | Now | If every input waited |
|---|---|---|---|
| All replicas up | 7.5, 11.6 ms | 8.2, 12.0 | 10.1, 14.6 |
| One down | 7.8, 11.9 | 10.4, 15.0 | 10.4, 14.9 |

**Review** of the fourth fix, on real processes. The power was cut as an acknowledgement arrived, and a majority's disks were put back, with the rest sound, dead or paused, and the other group sometimes paused for 150 ms.
In 36 rounds, with groups of three and five and with two shards, the group either stopped or had lost nothing. With a replica dead and that pause, a00f081 lost an input or a ban in 6 of 6.
`two-rewound` passed 13 times and `two-rewound-control` 14. One more run ended before its fault, as the bots got no processor.
With a minority cut off, paused or dead, and through elections, each of 6,500 inputs had one answer. No added delay could be told, but the disks were in memory and the computer busy. A world of a00f081 opens, replays and upgrades. No test was eased.
But "no two disks" does not hold once a majority has answered alone. With a replica dead and all of the other group paused, an input was accepted after 0.5 s and a ban confirmed after 1 s, and two old disks then lost them in silence, twice each.
That loss can be as long as the pause. The backup that stops for its store was only read.

**Since the review.** A call is never confirmed alone: `a_bare_majority_confirms_no_call_until_it_reaches_another_disk`. It takes effect, and its caller is told only that no answer has come.
Players were still answered alone.

**Review** of that, on real processes. The ban that had been lost was now confirmed only when the shard woke, and the group stopped for its old disks, twice in two rounds. Calls were confirmed with the whole shard dead, or with a control replica and two of the shard's dead.
But with a control replica dead, every call also got 503 while the shard was 300 ms away each way, or while its only replica had restarted. The bans took effect, and a00f081 confirmed them. By reading, a reply is dropped before so slow a mark comes, and a replica that has restarted alone tells none.

**Fifth fix.** Speed is no reason to leave a loss, so the wait that was dropped is back, and covers more.

- Every answer to an input or a join waits for its mark on another group's disks. All of its own group's are no longer enough.
- So does every seal that a shard hands to a lane or an archive. So a final tick cannot be sealed again with other inputs. The control group's own seals need no wait: a shard's seal of the same tick shows their loss.
- A group that reaches no other disk answers no player. No promise asks it to: it can seal nothing either, and a majority is lost or cut off. A resume is still answered, as it waits only for the last entry that changed a session.
- A reply is kept for 3 s, not 500 ms, so a slow mark still frees it. A shard that has had to drop one takes no more inputs until that mark is saved. Its answers would otherwise grow too old to tell before anybody had heard them:
  `no_answer_is_forgotten_untold_while_the_whole_control_group_is_away`.
- A replica that has restarted, and waits for the rest of its group, saves marks. It says that its disk is untried, so that a copy's disk stops nobody. That makes the inner protocol 9.
- When a group's term changes, its mark is raised by messages that go at once, not with the next heartbeat. And a waiter hears of every sync: with slow disks it would otherwise always be waiting for a later one.

**What cannot be done.** The other group cannot sync in parallel with the entry itself. A mark of an entry that is on fewer than a majority would stop a sound group after a plain power cut, or after one old disk, which P10 forbids. So the second sync follows the first.

**Tests,** each seen to fail before: `a_shard_says_so_if_the_power_fails_as_it_accepts_an_input_and_all_of_its_disks_go_back`, `a_shard_says_so_if_the_power_fails_as_a_lane_hears_of_a_seal_and_all_of_its_disks_go_back`,
`a_shard_answers_no_input_until_it_reaches_a_disk_of_the_control_group`, `a_bare_majority_confirms_a_call_though_the_other_disks_are_far_away` and `a_bare_majority_confirms_a_call_though_the_only_other_replica_has_restarted`.

Three older tests needed an answer from a shard that reached no control replica, though none is about that. Two in `old_disks` cut links within a shard, and its marks with them: the marks now pass.
`a_late_input_is_refused_though_the_venue_waits_and_its_tick_is_not_sealed` made the venue wait by killing all three control replicas, and now kills two. Their limits are as they were. A fourth now counts two replies to a call that was asked twice.

**Cost,** in virtual time. From an input's sending to its answer, at p50 and p99:

| | Before | Now |
|---|---|---|
| One shard, syncs of 1 to 3 ms | 8.1, 12.0 ms | 10.0, 14.5 |
| The same, with a replica down | 10.6, 14.8 | 10.5, 14.7 |
| Four shards | 7.7, 11.6 | 10.8, 15.6 |
| Four shards, syncs of 4 to 8 ms | 12.2, 16.6 | 20.6, 27.0 |

The worst ticks of twelve calm shows were final at 311 to 317 ms, and are at 313 to 319. With single faults they were at 311 to 359, and are at 313 to 350. The log sends 2 to 9% more messages.
A control replica syncs up to 120 times a second for each shard, or as often as its disk can. On real machines acknowledgements took 39 to 50 ms of their 50 before this, so they may now miss that guard. That has not been measured.

On real processes `two-rewound`, `two-rewound-control`, `two-wiped`, `status-tells` and `calls-under-faults` passed. On a computer with ten times more work than cores they often could not let their players in, before this fix and after it.
So whether it does worse on a starved computer is not known.

**Still open.** What cannot be told, above: `a_world_whose_disks_all_go_back_together_says_so` is expected to fail. And a call is confirmed on all three of the control group's disks if no shard's can be reached for 500 ms, or an operator could neither ban nor close the doors
for certain while a shard is away: `the_control_group_says_so_if_all_of_its_disks_go_back_that_confirmed_a_call_while_no_shard_ran` is expected to fail.

**Review** of the fifth fix, on real processes. With a replica dead and the other group paused, two old disks had lost an input or a ban in silence. Now the group stopped, in four rounds of four.
Calls were confirmed with the shard 300 ms away, and with its only replica restarted. With that replica's disk empty and a control replica dead they still get 503, and take effect.
No tick was late from 2 s after one control replica was paused or its syncs took 300 ms, nor with a shard's follower cut off from the control group, or the two leaders from each other. A cold start with an archive missing, a world of f0d449a, and a minute's storm in groups of five went on, with no wrong answer.
But slow syncs on most control disks now delay every tick, where they had 200 ms to spare. With 30 ms on all three, 3 and 12 ticks of 120 were late, and answers took 55 ms. With 60 ms over half were late, and joins were refused. On f0d449a none was late with either.
With one control replica paused and 100 ms on another, every tick was late, by up to 231 ms, against 6 of 121 before.
Control disks that are down to their reserve save marks only with an entry. So while they wait for the store, no input is answered: 47 to 64 were open after 7 s, against 1 before. All were answered once it was back.

The changed tests were read again. Three of them were not wrong: they met this fix's cost, and assert what they did. Each of the two in `old_disks` still fails when its own rule is taken out.

**Sixth fix.** A call is no longer confirmed on the control group's disks alone, and its test is no longer expected to fail. See [who keeps a mark](../who-keeps-a-mark.md). Only what cannot be told is left.
