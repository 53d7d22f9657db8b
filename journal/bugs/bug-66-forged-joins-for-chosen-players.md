# Bug 66: a stolen gate's key keeps chosen players out

**How it showed.** With a gate's key and no ticket, forged joins in the names of 100 players kept all of them out, at every gate.

**Cause.** The control leader keeps four requests for each player, and counted those that it had not checked. Requests for one session were also merged unchecked, so a forger could have an honest gate told `BadTicket`, or mark a request as from a crowded gate.

**Fix.** Until its ticket has been checked, a request is kept with its own gate's, and bears on no other. A gate joins a checked request only by showing the same ticket, or another good one. Only the gate that showed a bad ticket is told so.

**Test.** `forged_tickets_from_one_gate_do_not_keep_a_chosen_player_out_at_another`.

**Cost.** A session that asks at two gates at once may have its ticket checked twice.

**Review.** A review ran the test against the queue as it was before the fix. It fails there, and none of the 100 gets in. Reading found no other way to keep out a player whose ticket and session the thief has not seen.
