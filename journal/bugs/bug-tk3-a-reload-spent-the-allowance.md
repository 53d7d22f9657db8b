# TK3: a reload spent the allowance for missed ticks

**Who found it.** An independent test, on real processes.

**How it showed.** A client that took a body over at once fetched about 240 final ticks from before it existed. Short dropouts in the next 25 s then lost 72 to 90 of its own 740 for good.

**Cause.** A session expected every tick from the welcome's `since`, which is the body's first tick.

**Fix.** It expects none that was final before its first hello. It has no clock yet, so it counts back from its first final scene by the time since that hello. A newcomer's `since` is later than that, and still counts.

**Test.** `a_session_that_takes_an_old_body_over_asks_for_no_tick_from_before_it_and_for_all_since`.

**Cost.** None. Clients of af424dcd still ask.
