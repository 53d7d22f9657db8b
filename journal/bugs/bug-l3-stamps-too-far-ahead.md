# A far player stamps over three ticks ahead at a gate that stalls

**Who found it.** An independent test saw a player 280 ms away stamp five ticks ahead while a machine was slow. [The manual](../../docs/clients.md) says one to three.

**How it shows.** In the simulator, with 15 ms of jitter, such players led by two ticks at most in eight shows with stalls of 1 ms. They led by four in all sixteen whose gate stalled for 45 or 100 ms at a time.

**Cause.** `first_tick_in_reach` has no cap. It allows for the spread of the latest pings, and for twice the longest that one of them lay unread at the gate, up to 66 ms. That alone is two ticks.

**Fix.** The allowance for a busy gate may take the lead to three ticks, and no further. A plain cap of three would have every input refused on a line of over about 400 ms, so the line itself may still ask for more.

**Cost.** From 300 ms away about 40 ms are left for a busy gate, and not 66. Beyond that the partner's copy has to be in time.

**Test.** The simulator's `a_far_player_stamps_at_most_three_ticks_ahead_at_a_gate_that_stalls`.
