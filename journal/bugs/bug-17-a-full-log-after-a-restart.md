# Bug 17: a shard that had stopped for space never went on after a restart

**How it showed.** The store was away, a shard's disks filled, and it stopped. The operator mended the store and restarted everything. The archive caught up, the log was cut,
and no file was freed.

**Cause.** We ask the engine to free files only when we know that the oldest are dead, as it would otherwise copy live entries. What each file holds was known only in memory.
After a start every old file was taken to reach the end of the log, and a stopped shard never cuts that far.

**Fix.** The last index of each file is kept in the log itself, under a key that is written when a file has been begun, and with each snapshot. Two relatives went with it. A start frees what
the last run had cut and not yet freed. And on a small disk the files are a 32nd of it: the newest is never freed, and one file of 15 MB could be the whole disk.

**Tests.** `a_cut_log_frees_its_files_also_after_a_restart`, and `a_log_that_has_restarted_copies_no_live_entries`, in `store::log`.

**Cost.** One more key in the log's files, a few bytes for each file. Logs without it are read as before.

**Not taken.** To leave an earlier run's files to the engine. After nine requests it copies the live ones, with syncs held up meanwhile, and on a disk that has no room for that.

**Review.** Without the list of files the first test fails. The rest was read only.
