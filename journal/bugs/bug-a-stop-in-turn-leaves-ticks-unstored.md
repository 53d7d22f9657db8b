# Machines that were stopped in turn left the last inputs out of the store

**Found by** the work on [N1](bug-a-clean-stop-leaves-ticks-unstored.md), which left it open.

**How it showed.** Three machines were stopped cleanly, one after another, under load. A `restore` from the store lacked inputs that the last machine's gate had confirmed.

**Cause.** The second machine waited for the store to pass the moment at which its own gate ended. The log went on taking the third's inputs until the majority was gone. A part that ran by itself waited for nothing.

**Fix.** A replica whose stop will cost a group its majority first has the log take nothing new. A replica or an archive that gets SIGTERM stays while the store needs it. [The options](../a-clean-stop.md#in-any-order).

**Tests.** `the_store_has_all_that_was_confirmed_when_machines_are_stopped_in_turn`, `…_when_parts_that_run_by_themselves_are_stopped_before_the_gates` and `…_though_the_archives_have_ended_before_the_stop`.

**Cost.** A new inner message, `Closing`. Such a stop refuses inputs 3 s sooner.

**What is left.** Archives whose machines are stopped first store nothing more.
