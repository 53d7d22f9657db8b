# Bug 78: cues, or a dead partner's bill, held final ticks back

**How it showed.** At 200 kbit/s with cues, one gate's death made a thousand ticks late or lost. At 100 kbit/s, cues did so with no fault.

**Cause.** Whatever fitted under the ceiling was sent, and final ticks took what was left. Two gates' final ticks and two gates' repeats of cues do not fit 200 kbit. And a second that was spent unevenly makes room
unevenly, so ticks waited even when they fitted on average. Pongs were dropped too, so that newcomers left sound gates, and at their second welcome they forgot which ticks they had.

**The fix.** In each round the gate works out how much of the room the next second's final ticks will need, its own and those that it bills for, and holds that back from all else. A frame that does not fit
is sent as its final ticks alone. Cues have [shares](bug-43-starved-by-cues.md). Both clients keep their ticks across a second welcome.

Letting final ticks ignore a bill that is only a guess would pass the ceiling whenever the guess is right.

**Tests.** `cues_cost_a_player_at_100_kbit_no_final_tick`, `a_newcomer_who_is_welcomed_twice_asks_for_no_tick_that_they_have` and `a_dead_partner_costs_a_player_at_200_kbit_no_final_tick`.

At first the performers were kept out of that room too, and went unseen for 200 ms beside a dead partner. Room is now held back for them as well.

**Cost.** Less provisional state while room is short, and 63 additions in a round for each such player.
