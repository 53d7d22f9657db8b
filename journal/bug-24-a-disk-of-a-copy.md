# Bug 24: one disk of a copy that had run changed sealed ticks

**How it showed.** A cluster was copied by snapshots of its machines, and the copy was run. One of its disks was then put in the live cluster, whose control group had not started since. Its log had a later term, so it won, and sealed ticks changed or the shard stopped.

**Cause.** Such a folder takes itself for the original. Its lineage was the live one with one more start, and hellos take a longer chain for the same course.

**Fix.** A log replica does not open its log until a majority of some group, itself counted, have shown in their hellos that they know of its folder's starts. A whole machine of the copy brings one replica of each group, which is no majority.
Meanwhile it waits and says why, and it ends with code 2 as soon as the live world logs another start.

A power cut can leave a true start in one stamp alone, and a replica must not wait for ever for that. So a stamp says how many of its starts are *settled*: it has run for half a second since the control group told of them. Only those are asked for.

**What is left.** A copy that was stopped within half a second of its start has none that is settled. If its disk wins an election, only the marks of [bug 22](bug-22-most-disks-are-old.md) then stop its group. A test of this is expected to fail.

**Tests.** `a_folder_with_a_start_that_no_majority_knows_of_stays_in_doubt`, and on real processes `a_disk_of_a_copy_of_whole_machines_is_kept_from_its_group`.

**Cost.** A field in the stamp, which is written once more after each start of a control leader. A replica needs the hellos of a majority before it reads its log.

**Review.** On real processes a running cluster was copied, the copy was run, and one of its shard's folders was put in the live one. Without the fix no more ticks became final. With it the folder was left unopened, and the show went on.

The wait could stop a sound cluster. The control leader's machine died, and the other two logged a start. One of those then lost its disks, and everything was restarted. The last machine waited for ever for a second that knew of that start, and the
others waited for it as their witness. Now an empty folder counts with those that know (`a_folder_is_not_doubted_for_a_start_that_only_an_emptied_disk_shared`), and that run goes on.
If that machine's disks have gone back to before the start instead, the three stamps are those of one copy and two sound machines. So the cluster waits, and says to empty whichever is wrong. A test of this is expected to fail.

That mend has a price, which a second reviewer found by reading: beside an empty control replica, a copy's disks are not doubted. It takes two bad machines of three, and has an expected failure too.
