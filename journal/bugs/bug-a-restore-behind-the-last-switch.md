# Old moves counted after a restore with a slow clock

**Found by** the work on [the marks of moves](../a-move-names-its-generation.md), which left it open.

**How it showed.** `restore` was given a cluster file from before the last switch, on a computer whose clock was behind the time of that switch. The machines' notes of moves to spares still overruled the new file.

**Cause.** The new `epoch` was the later of the clock and the file's. Neither knew of the last switch.

**Fix.** An archive writes its epoch into its note of where the store ends. `restore` passes the latest of those, in every copy and on any archive's disk that is left.

**Test.** `a_restore_from_an_old_file_ends_all_moves_though_the_operators_clock_is_behind`. The expected failure of that name had no store, so nothing could have told it the mark. It now runs a cluster and the real `restore`, with the same day's skew and the same assertion.

**Cost.** One more field in `last-stored`, which is JSON. A store that only an earlier release has written has none.
