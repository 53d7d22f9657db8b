# Pruned history came back when another archive took over

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster with a shared store made a switch, and was pruned past it. Then its writing archive restarted. The old generation's last segments were in the store again, and so was the opening, with everyone who was inside.

**Cause.** An archive delivers its outbox before its own first upload, so a standby keeps it. Delivery did not look at the cut. `upgrade` passed such an outbox on in the same way.

**Fix.** Whoever delivers an outbox leaves out what lies before the store's last cut.

**Test.** `a_standbys_outbox_brings_back_nothing_that_has_been_pruned`.

**What is left.** The files stay on a standby's own disk until it is on duty, or until an `upgrade`. A switch hands them on, as it does not read the store.
`no_standby_keeps_files_that_may_be_pruned_from_a_shared_store` is expected to fail. It shows that a standby never has a job that empties an outbox.
