# An expired copy of the gates' certificate stopped `repair` half way

**Found.** By an independent test of the operator's tools. The gates' certificate had been renewed on their machines only. `repair` and `keys --replace` then changed the file or the keys, exited 2, and wrote no bundle.

**Cause.** The check of the expiry was part of making keys, which comes between those steps. `upgrade` had it there too, for a new layout.

**Fix.** The check is a step of its own. `repair` and `keys --replace` warn, `keys` fails only after its work, `upgrade` leaves it to `up`, and `change` refuses at its check to start a new gate with an expired certificate.

**Not taken.** To refuse before anything is written would keep a dead replica waiting for a certificate that it does not need.

**Cost.** The bundles have the expired copy, as the warning says.

**Tests.** `an_expired_copy_of_the_gates_certificate_holds_up_neither_repair_nor_new_keys`, and `a_change_gives_no_new_gate_a_certificate_that_has_expired`.
