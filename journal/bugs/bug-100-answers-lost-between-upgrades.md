# Bug 100: `upgrade` read one shard's entries for another's

**How it showed.** Once, in the audit's story `generations-in-a-row`. After several upgrades in a few seconds, the inputs that shard 1 had accepted were answered `TooOldToTell`, and shard 0's were not.

**Cause.** `raft-engine` keeps the last block that a thread has read, and knows it only by file number, offset and length. `upgrade` reads every log on one thread. So if one log's first block lay where the last block
of the log before did, and was as long, it was given that one's bytes. That happens when two shards have as many answers and have not yet logged anything else. Shard 1 then had shard 0's answers, and none of its own.
A replica that set a corrupt log aside, and began another, was open to the same.

**Fix.** A thread reads only the first log that it has read. Any other is read on a new thread (`EngineDisk::reading`).

**Tests.** `a_log_gives_its_own_entries_though_another_of_the_same_shape_was_read_just_before`, and the story `shards-alike`. Both fail without the fix. `generations-in-a-row` must pass again.

**Cost.** `upgrade` starts a thread for each read of up to 512 entries.

**What failed.** It was taken for a race, and 180 upgrades after starts of random length did not show it. The first record did: only the shard that was read second lost anything, after a start too short for an election.

**Review.** Read only, beside the engine's source. It fills that cache in three places, and the two that we reach, fetching entries and purging, both go through `reading`. A log that is opened again counts as another.
