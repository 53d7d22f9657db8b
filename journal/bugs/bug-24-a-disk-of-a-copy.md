# Bug 24: one disk of a copy that had run changed sealed ticks (partly open)

**How it showed.** A cluster was copied by snapshots of its machines, and the copy was run. One of its disks was then put in the live cluster, whose control group had not started since. Its log had a later term, so it won, and sealed ticks changed or the shard stopped.

**Cause.** Such a folder takes itself for the original. Its lineage was the live one with one more start, and hellos take a longer chain for the same course. Raft cannot tell either: both courses count their terms on from the same one.

**Fix.** Two checks, for the two ways in which a copy can differ.

- *It contradicts the live log.* That is rule 9 of [recovery](../../docs/recovery.md). Terms rise by a stride that comes from the replicas' nonces, so no two courses share one, and a replica that starts compares where everybody's terms begin. A log that contradicts
  a majority counts as an empty disk, and never votes. Two that contradict each other, beside an empty or lagging third, stop the group. This needs no stamp, so it holds however briefly the copy ran.
- *It only goes further,* as the live world has stood still. Each control replica tells the other replicas when a start is in its stamp, and they note that in their own. A folder by which most control replicas have gone back is not opened, unless a majority of some group know its starts.
  One that was only away for that start has not gone back, so a sound folder does not wait beside one old disk.

**What cannot be told.** Stop a cluster of A, B and C. In one story A and C start, and later C is put back from a backup. In the other, snapshots of A and C start elsewhere, and later that A takes the real one's place. The disks are the same to the byte, and no process remembers.
P10 says that the first goes on, so the second does. The live world had answered nothing since the snapshots, so it loses nothing. `a_folder_of_a_copy_that_ran_without_one_machine_stays_in_doubt` is expected to fail.
By the same argument nothing tells if, on top of a live world that wrote no commit after the snapshots, the copy was killed before its stamps were written.

**What failed.** The first fix asked a majority to know of every start that was half a second old. That missed a copy which ran for less, and it stopped a sound cluster with one machine behind and another rewound. Letting an empty folder vouch then let a copy in beside one.

The model broke the first form of rule 9: a replica that was already catching up could copy a foreign log that had started after its witnesses had spoken. Now it copies only a log that has been compared with theirs.

**Tests.** `log::tests::copies`, the model's `a_log_of_a_copy_changes_nothing_that_is_committed_whatever_befalls_a_second_replica` (which also shows both halves of the rule to be needed), those of `membership`, and on real processes `a_disk_of_a_copy_of_whole_machines_is_kept_from_its_group`.
With an odd seed the log's rig counts terms by one, as does the adversary, so that rivals still meet in one term after a restart.

**Cost.** Terms take about five bytes and not one. A status has up to 64 terms, and so has a snapshot, under a new key. A field in the stamp, and a new inner message once a second. A suspect replica tells its marks only after it has heard one more of its group.

**Review** of the first fix. On real processes a running cluster was copied, the copy was run, and one of its shard's folders was put in the live one. Without the fix no more ticks became final. With it the folder was left unopened, and the show went on.

**Review** of rule 9, by reading and one test. It can take a sound log for a copy's. One replica must hold entries that were committed only in a later term, know that, and have nothing of that term. Another must have died as the leader of a term in between.
If both then started with the rest, the group stopped and blamed a copy, until one of the two was emptied. Nothing was lost.

**Third fix.** A log that is better than both, and agrees with both, now settles it. A sound group always has one, as a majority hold the later entry with which the disputed ones were committed.

The model now checks, in every state of a group without a copy, that no log would be doubted. By the old rule it finds the false stop in 1,567 states, with one wipe and one restart: `a_doomed_tail_beside_a_replica_that_is_being_refilled_is_not_taken_for_a_copys`.
A copy's tail that it does not know to be committed can pass for a doomed one, if the live group has reached a later term. It is then overwritten, as it always was when no replica lagged, and the model shows that nothing committed changes.
Those two searches have 297,993 and 508,862 states, and no further election. With one they were given up, with nothing found: the first, with any three restarts, after 15 minutes, and the second, with any two crashes, at 6 GB.
With a wiped disk beside the copy's, which is one more than three survive, both voters of a term can forget it, and the model then finds two leaders in it.
`a_tail_that_can_never_be_committed_is_not_taken_for_a_copys` passes. The fix costs nothing. No run of real processes has ever made such logs.

**Review** of the third fix, by reading only. Nothing was found. In a group without a copy the model's replicas no longer take a log that lacks what they know to be committed. That narrows its older searches too, and is what `take_state` does.
