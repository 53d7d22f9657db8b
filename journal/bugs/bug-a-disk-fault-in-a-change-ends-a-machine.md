# A full disk or a damaged ledger took a machine down (N5, N6)

**Found by** a review of the design, and shown by an independent test.

**How it showed.** A disk filled just after the vote on a change that needed no stop. The supervisor exited with all its parts, and again at each start. And a truncated `ledger.json` of a finished change kept a machine down, with the advice to empty its `--data`.

**Cause.** Any error in carrying a change out was the supervisor's own. Any error in reading the ledger was final.

**Fix.** A decided change stays open, and is tried each second. The parts run meanwhile, except in a switch, where none may start on half of the files. `operations` now writes its files through `host::files`. Only its probes of a folder, its scratch folder and the parts' logs do not.
A damaged ledger is set aside, and the machine has no say in that vote, as after losing its disk. If a switch was staged, it may have promised to stay halted. It then starts nothing and says nothing until the other voters have decided, which to the vote is a dead machine, and does as they say.
For that, what the change is, and who votes, is kept among the staged files too. A second copy of the whole ledger could differ by one vote after a crash, and this copy has no vote.
Under `up` there is no other voter, so a checked switch still keeps it from starting, and it says to keep its disks. So does one that an earlier release has staged.

**Tests.** `a_change_that_the_disk_refuses_after_the_vote_ends_no_supervisor_and_is_made_once_it_can_be` and `a_damaged_ledger_keeps_a_machine_down_only_in_a_switch`. On real processes, `a_machine_whose_ledger_is_damaged_in_a_switch_does_as_the_others_have_decided`.

**Cost.** With its ledger a machine forgets which program a change gave it. It warns of that.
