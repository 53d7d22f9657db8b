# Bug 114: a partner that stands in passed the ceiling

**How it showed.** A reviewer cut two sound gates off from each other in `gate::tests::standing_in`, and had the players' lines lose 110 ms of packets. One player was sent 302 kbit in a second, and 366 when the bursts came closer together.

**Cause.** The fix of [bug 85](bug-85-the-worst-frame.md) has a partner send the whole crowd while the player's gate is silent to both. A cut makes it silent to the partner for as long as it lasts, and after a burst of loss
the partner's frame may be the first to come. The player's own gate keeps the account, and knows of none of it.

**Fix.** A client asks only once it has heard its partner alone for 50 ms. A partner stands in only for the first 2 s of a gate's silence, by when a dead gate's players have moved. That also bounds what a client can get by lying.

**Tests.** `nor_do_gates_that_cannot_hear_each_other_when_a_line_loses_bursts` and `nor_when_only_the_path_from_the_players_own_gate_does`. Without the fix they show 366 and 359 kbit.

**Cost.** Standing in begins up to two ticks later.

**Still open.** In the first 2 s of a cut, a player who loses what their own gate sends, and not what their partner does, can still be sent too much. To both of them that gate seems to have just died.
`even_in_the_first_two_seconds_of_the_cut` is expected to fail.
