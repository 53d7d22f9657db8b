# A failed sync aborted `restore` and `upgrade`

**Found by** a sweep of `restore`, `upgrade` and `prune` with a fault at each of their writes.

**The sweep.** A tracer counted, over all threads, the system calls that create, write, sync, link, rename or delete a file. At the nth it killed the tool, or gave ENOSPC once, or gave ENOSPC from then on.
If the tool failed, it was run again with no fault. The world was then upgraded, replayed and restored, and its ticks, digest and numbers of calls, bodies and keys were compared with an undisturbed run's.
After `upgrade` the store's claim had to be the new cluster's, and one that failed had to leave its folder as it was. The world had two shards, three players and 15 to 30 s of history, in memory.

| Tool | Store | Kills | Full once | Stays full | Wrong worlds, or second runs refused | Aborts |
|---|---|---|---|---|---|---|
| `prune` | A folder | 152 | 118 | 118 | 0 | No |
| `restore` | Copied | 558 | 535 | 535 | 0 | Yes |
| `upgrade --shards 3` | A folder outside | 1,147 | Not run | 1,033 | 0 | Yes |

In a long run of one call, as when `upgrade` links every file, only the first four and then every 16th were tried. `restore --take-over` was killed 785 times by `strace`, which counts each thread apart, with no find.
`prune` and `restore` were those of af54d4e3, and `upgrade` had [its spare outbox](bug-l3-one-commit-point.md#if-every-archives-folder-is-replaced). No bucket and no power cut was tried.

**How it showed.** If a new log could not be synced, the tool panicked, and said to "start this replica again". Nothing was lost, but an `upgrade` that aborts leaves its draft on the full disk.

**Cause.** The tools wrote as a replica does, which must end after a failed sync because it can no longer know what its disk holds.

**Fix.** A log that is only being prepared is closed after its one write, so the failure is an ordinary error.

**Test.** `a_new_log_that_cannot_be_synced_is_an_error_and_leaves_no_draft`.
