# Bug 178: `status` said that all was well while every tick was late at every gate

**How it showed.** With 150 ms each way between the gates and the other parts, players got every final tick after 466 ms. `status` exited 0, and said "worst lag lately 312 ms". Found by a tester of the operator's tools.

**Cause.** `status` and the alert `QuaysideTicksLate` judged finality by the directors alone. A tick is final only when the gates have heard of it.

**Fix.** It is a problem if every gate that is open hears ticks late, or if gates that serve players on two machines do. One machine's gates are covered by their partners. The alert also fires if every gate is late.

**Tests.** `ticks_are_late_if_every_gate_hears_of_them_late_but_one_gate_is_covered_for`, and one in `alerts.test.yml`.

**Cost.** None.
