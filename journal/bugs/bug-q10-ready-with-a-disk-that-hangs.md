# Bug Q10: a replica whose syncs hung said that it was ready

**Who found it.** An independent test that followed up leads.

**How it showed.** After 12 s of hung syncs at one replica, every `/readyz` said yes. Another machine was stopped, as for a restart, and inputs were no longer answered.

**Cause.** Readiness went by the part's loop and by its disk's errors. Writes are made on other threads, and a disk that hangs gives no error.

**Fix.** The monitor watches the threads that write a replica's log. While one has been at a job for 3 s, the disk counts as failing: in `/readyz`, `status`, the metric `disk_refuses`, and `operate restart`.
Timing every sync of the process was rejected: it misses a write that hangs, and an archive would be unready for its store's sake. `/healthz` is left as it is, since a restart does not mend a disk.

**Test.** `a_replica_is_not_ready_while_its_syncs_hang`.

**Cost.** Two uncontended locks for each write.

**An archive** was left out at first. Its worker also computes and tracks uploads, so only its reads and writes of checkpoints and of its mark are timed. A store that is away leaves it ready. The test is `an_archive_is_not_ready_while_its_syncs_hang`.
