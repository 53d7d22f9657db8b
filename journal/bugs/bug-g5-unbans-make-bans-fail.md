# Bug G5: one steward's unbans made another's bans fail

**Who found it.** An independent test of the clients.

**How it showed.** At 45 unbans a second, over a quarter of them and a fifth of another steward's bans got 503, though the log was well.

**Cause.** An unban is confirmed a second after it is logged, and slept through that second in one of the stewards' 32 places. [Bug 182](bug-182-banned-after-an-unban.md) had it keep the place so that unbans could not take all of the server's turns.

**Fix.** The reply says how long it is to be held, and the connection waits. That takes no place, turn or thread.

**Test.** `a_reply_that_is_held_comes_no_sooner_and_takes_no_turn_meanwhile`, which replaces `a_call_keeps_its_place_until_it_is_confirmed`.

**Cost.** None.
