# Pruned history came back when another archive took over

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster with a shared store made a switch, and was pruned past it. Then its writing archive restarted. The old generation's last segments were in the store again, and so was the opening, with everyone who was inside.

**Cause.** An archive delivers its outbox before its own first upload, so a standby keeps it. Delivery did not look at the cut. `upgrade` passed such an outbox on in the same way.

**Fix.** Whoever delivers an outbox leaves out what lies before the store's last cut.

**Test.** `a_standbys_outbox_brings_back_nothing_that_has_been_pruned`.

## The files stayed on the standby's disk

A standby never had a job that empties an outbox. Now it delivers its own once the log says that history has passed the opening. To do so at once would have three archives share the link to the store.

**Cost.** Each standby reads those few files from the store once. An archive that is down keeps them until it runs.

**Test.** `no_standby_keeps_files_that_may_be_pruned_from_a_shared_store`.
