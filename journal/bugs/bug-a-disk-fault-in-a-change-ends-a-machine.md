# A full disk or a damaged ledger took a machine down (N5, N6)

**Found by** a review of the design, and shown by an independent test.

**How it showed.** A disk filled just after the vote on a change that needed no stop. The supervisor exited with all its parts, and again at each start. And a truncated `ledger.json` of a finished change kept a machine down, with the advice to empty its `--data`.

**Cause.** Any error in carrying a change out was the supervisor's own. Any error in reading the ledger was final.

**Fix.** A decided change stays open, and is tried each second. The parts run meanwhile, except in a switch, where none may start on half of the files. `operations` now writes its files through `host::files`. Only its probes of a folder, its scratch folder and the parts' logs do not.
A damaged ledger is set aside, and the machine has no say in that vote, as after losing its disk. If a switch was staged, it may have promised to stay halted, so it still refuses to start, and says to keep its disks.
A second copy of the ledger would have covered that too. But the two can differ by one vote after a crash, which the model would first have to check.

**Tests.** `a_change_that_the_disk_refuses_after_the_vote_ends_no_supervisor_and_is_made_once_it_can_be` and `a_damaged_ledger_keeps_a_machine_down_only_in_a_switch`.

**Cost.** With its ledger a machine forgets which program a change gave it. It warns of that.
