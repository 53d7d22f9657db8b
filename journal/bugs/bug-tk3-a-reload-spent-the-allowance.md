# TK3: a reload spent the allowance for missed ticks

**Who found it.** An independent test, on real processes.

**How it showed.** A client that took a body over at once fetched about 240 final ticks from before it existed. Short dropouts in the next 25 s then lost 72 to 90 of its own 740 for good.

**Cause.** A session expected every tick from the welcome's `since`, which is the body's first tick.

**Fix.** It expects none that was final before its first hello. It has no clock yet, so it counts back from its first final scene by the time since that hello. A newcomer's `since` is later than that, and still counts.

**Test.** `a_session_that_takes_an_old_body_over_asks_for_no_tick_from_before_it_and_for_all_since`.

**Cost.** None. Clients of af424dcd still ask.

**What it showed of three tests.** Every body in the gate's rig is old, so each of its players made that fetch. Without it three tests failed. The rig keeps the fetch, by `ask_for_the_past`, so their load is as it was. But they pass by the luck of their dice, with the fetch or without. Of six seeds, or for the last six offsets of 0 to 50 ms, so many fail:

| Test | With the fetch | Without |
|---|---|---|
| `a_far_player_who_has_no_partner_sees_a_full_crowd_two_seconds_after_their_gate_has_died`, whose twin with twelve players is an open bug | 3 | 4 |
| `a_gate_that_stalls_and_is_covered_throughout_sends_most_of_a_full_crowd_to_within_3_m` | 0 | 1 |
| `a_path_that_stands_still_costs_nothing_to_a_player_whose_budget_has_room_for_the_bunch`. In the run that was read, its frames had 0.9% fewer bytes | 3 | 6 |
