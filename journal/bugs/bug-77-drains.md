# Bug 77: drains cost final ticks

**How it showed, and why.**

- On a line with jitter one tick came a second late. The client hangs up on the old gate at the new one's welcome, with a frame still on its way, and the new gate began after that frame.
- With several drains in a row, far players waited up to 4 s. A partner that had begun to drain refused to become their gate, and ended their seat. Their old gate closed at 2.4 s, wherever they had got to.
- A player who had been asked to move was sent no missed tick for 3 s, and ticks are kept for 2.1.

**The fix.** A partner that becomes the player's gate begins two ticks earlier, or one under a low budget. It does so even while it drains, and sends the player on. A draining gate goes on serving and covering those who are on their way, for up
to 4.5 s, if any other gate can take them. Missed ticks wait for one second only.

**Tests.** `a_drain_costs_no_final_tick_on_a_line_with_jitter`, which counts a tick as it arrives; `two_drains_cost_no_final_tick`; `three_drains_of_five_gates_in_a_row_cost_far_players_no_final_tick`;
`a_player_who_was_asked_to_move_and_has_not_is_sent_the_ticks_that_they_ask_for`.

**Cost.** A drain can take 4.5 s where it took 2.4. Each change of gate sends two ticks twice.

**Review.** The fix first served players for 7 s, and gave every part 8 s to leave. That broke O3, which promises 5 s. They are now 4.5 and 5 s, and the tests above pass unchanged. A far player who has not found
a gate by then is closed, and may get ticks late. A draining gate still takes one kind of hello, against the letter of C4: that of a player who has a seat there already, as its partner's.

**A draining gate's hellos.** It gives nobody a seat: `a_draining_gate_gives_nobody_a_seat_and_keeps_none_for_a_newcomer`. It does take a resume on the seat of a player whom it covers already. There two promises meet, that a drained gate
takes no more hellos and that a partner becomes the gate at once. The player has hushed their old gate by then, so to refuse would leave a far one with no provisional state for a handshake and two round trips, which no drain may cost.
