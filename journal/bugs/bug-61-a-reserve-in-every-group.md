# Bug 61: a control group, or a minority, whose disks had filled never went on

**How it showed.** The store was away until the control group's disks were full. It came back, and the venue stayed stopped. One replica with a smaller disk stayed full for good, so that a single crash then stopped its shard.

**Cause.** To cut a log is a write, and so is to log that the archive has caught up. Only a shard's majority kept room for those.

**Fix.** Every replica keeps its reserve (`consensus::space`).

- A control group that is down to it seals at most 10 s beyond the archive. It always logs checkpoints, archived ticks and assignments. Calls, cues and other plans share 250 bytes a second, so a steward can still ban.
- A minority that is down to it gives up the lead, and its leader takes the entries out of what it sends there. Once the leader has cut its log, the follower gets a snapshot, which empties its disk.

**Tests.** `a_control_group_that_fills_its_disks_while_the_store_is_away_goes_on_once_that_is_back`, and `a_replica_with_a_smaller_disk_frees_it_once_the_store_is_back`, for leaders and followers of both kinds of group.

**Cost.** A replica falls behind 64 MB sooner than it did. A control group in its reserve refuses large calls, such as a venue or a set list.

**Not taken.** To have the follower drop the appends. Its leader then never learns where its log ends, and sends no snapshot.

**Review.** Without the fix both tests fail. One case was left. If another replica is down while the store is away, commits need the one that was spared. It was then sent all that it lacked, and if that did not fit its disk stayed full. So did an empty one that was being refilled.

**Second fix.** The leader cannot tell what fits, but the follower can. Each write tells it how much room is left above what a cut needs: two snapshots, and a sixteenth of the reserve. It drops the entries that would not fit from whatever it is sent, and has at most a quarter of its room
on the way to the disk, as other replicas may share that. Tests: `a_replica_with_a_smaller_disk_frees_it_though_another_was_down_while_the_store_was_away`, and the one after it. It costs that last room.

**Not taken.** A file that is set aside and deleted for the cut. The write that was refused is ahead of the cut, and would take that space, and so would any other writer. A disk that some other program fills still waits for space.

**Review** of the second fix, on real processes. One control replica had a tmpfs of 12 MB, the store was away until the log took 21 MB, and a second replica was killed for 10 s. The small disk stopped at 110 kB free.
Seconds after the store was back it had 5.6 MB, and the venue then survived the second replica's death.
