# A newcomer hung up on a gate that was serving them (Y2)

**Found by** an independent test: two players of a full house lost their gate as they joined, and were sent two final ticks after a second. [Traced](../newcomers-and-late-ticks.md) in the simulator.

**How it showed.** A far newcomer, whose gate stalled for over 200 ms as they were let in, got up to twelve final ticks 1.1 to 1.5 s after their start. It took a stall of that gate, or one lost packet at a slow gate, and no fault.

**Cause.** A client that has not been welcomed took itself to have no body, and so nothing to lose by hanging up. It did so in two ways:

1. Its partner sent it a final tick before its own gate had sent anything, and it turned to the partner.
2. Its welcome was lost, and a slow gate's `Move` came next. It took that for a referral, which is only given before the join.

The old gate woke, sent final ticks down a connection that had gone, and told its partners so. The partner left those out, and the player had to ask for them.

**Fix.** Only a player who cannot have a body hangs up.

1. One whom their partner has welcomed *moves*, as any player does. The old gate is hushed, and covers until the new gate's partner has been reached.
2. A `Move` counts as a referral only while the partner is being dialled. After that the gate may have let the join go, and it repeats the `Move` anyway.

**Tests.** `a_gate_that_wakes_as_far_newcomers_leave_it_costs_them_no_final_tick` in the simulator fails without the fix, and with its first part alone. In the client: `a_newcomer_whom_a_partner_covers_leaves_only_a_gate_that_has_shown_them_nothing` and `a_newcomer_joins_elsewhere_only_if_sent_on_before_they_have_reached_their_partner`.

**Cost.** Such a newcomer has a third connection for two to four round trips. No message has changed. Clients of af424dcd still hang up, and no gate can help one that has.
