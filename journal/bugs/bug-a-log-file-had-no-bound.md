# TK2: a part's log file had no bound

**Who found it.** An independent test, on real processes.

**How it showed.** [A stranger's packets](bug-a-stranger-filled-the-log.md) wrote 13 GB an hour to a gate's log, on the disk of the replicas. Those lines are gone, but any other line that repeats could do the same.

**Cause.** A supervisor gives each part a file to append to, and never looked at it again.

**Fix.** Whenever it looks for parts that have ended, it also looks at their logs. One of over 16 MiB is copied to `NAME.log.1` and emptied. With no room for the copy it is emptied all the same.

A pipe through the supervisor would lose no line. But a part would then lose its log whenever its supervisor is stopped or replaced.

**Test.** `a_childs_log_is_bounded_and_its_last_lines_are_kept`.

**Cost.** A line that is written between the copy and the emptying is lost. The supervisor's own output, and that of a part that runs alone, are still for whoever started them to rotate.
