# Bug 118: `upgrade` on a machine that computes wrongly opened a wrong world, and `replay` passed it

**How it showed.** Found by a review, from reading. With the audit's faulty processor, `upgrade` of the fixture of e83258b exited 0 and stored another first checkpoint than a sound machine does. `replay` then found no mismatch.

**Cause.** The log records a digest a second or two after its tick, so `upgrade` and `restore` step the last ticks with nothing to compare them with. And `replay` began each generation from its first checkpoint, on trust.

**Fix.** Both commands step those ticks twice, on two threads, and each thread steps a known riot before and after (`generation::arithmetic`). If anything differs they refuse, and change nothing.
`replay` checks that a generation's first digest follows from its bodies and from the last digest of the generation before.

**Tests.** `a_machine_that_computes_wrongly_opens_no_generation`, `a_fault_that_strikes_once_opens_no_generation` and `replay_takes_no_generations_first_checkpoint_on_trust`.

**Cost.** Twice the memory for that step, and some milliseconds.

**What one machine cannot show.** A fault that spares the riot, and strikes the world's own ticks in the same way twice, needs a second machine to be seen. `replay` on one now sees it, and the old disks are still there.
The expected failure is `a_fault_that_spares_the_riot_and_strikes_alike_twice_opens_no_generation`.

**Review.** With the faulty processor, a review saw both commands refuse the fixture of e83258b, which the build before took. `replay` found no false mismatch in a history that e83258b had itself upgraded and restored. A fault that strikes once was not tried.

To refuse in doubt would be to refuse every `upgrade` and `restore` that has no second machine. To open from the last tick with a logged digest would lose accepted inputs.

**Closed.** The cluster has the second machine: [two archives compute the opening again](../two-machines-check-an-opening.md) before any lane gets it. The expected failure asked one machine to see its own fault, and is gone.
In its place are `a_generations_first_bodies_are_given_out_only_once_two_archives_have_computed_them`, and `openings.rs` on real processes.
