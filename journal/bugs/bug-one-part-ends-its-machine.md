# One part that could not start ended its machine's replicas

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** A machine booted while a sim node's port was taken. `run --machine` exited 2, and its sound replicas and archive ended with it.

**Cause.** Any part's exit 2 in the first 10 s was taken for a mistake in setting the machine up.

**Fix.** That ends a machine only if it leaves no replica or archive whose folder had served a world when the machine started. Otherwise the supervisor prints the part's last words, and tries again each second.

**Not chosen.** Never to exit would hide a wrong file at a first start, or folders that need `upgrade`.

**Cost.** Such a machine's service looks well to systemd, though `status` names the part. A machine with only gates and sim nodes still ends, as nothing on it shows that it has served.

**Test.** `a_part_that_cannot_start_after_a_reboot_does_not_end_its_machines_replicas`.
