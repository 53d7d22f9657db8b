# Bugs R9 and R12: output that was held stopped `up`, and output that was lost aborted a command

**Who found it.** An independent test from other projects' bug reports.

**How it showed.** After Ctrl-S, or with a pipe that nobody read, `up` restarted no part and could not be stopped. With a closed pipe or a full disk for its output, `operate` ended with exit code 134.

**Cause.** `up` wrote its progress on the thread that tends the parts. After a switch it also printed its addresses before it started any. And `println!` panics if it cannot write, in any of twenty commands, perhaps half way through their work.

**Fix.** The progress line and all that `up` prints go through a thread, which drops lines if 2,048 wait. `demo`, `rehearse` and `bots` share that.
The program has its own `println!`, which notes a failure. The command then finishes its work and exits 1. To die of SIGPIPE was rejected, as `upgrade | head` would stop half way.

**Tests.** `up_starts_restarts_and_stops_its_parts_though_nobody_reads_its_output`, and `a_command_whose_output_is_lost_does_its_work_and_exits_1`.

**Cost.** With its output held, `up` takes up to 2 s longer to stop, and a switch stands still for 1 s longer.
