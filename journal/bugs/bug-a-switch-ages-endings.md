# A switch aged the endings of sessions

**Found by** an independent test of a record of clients.

**How it showed.** A player who had been removed or replaced before a switch got a wrong reason or answer after it, as their session was no longer known.

**Cause.** The control group remembers an ending for 120 s, by the number of its tick. A switch or an `upgrade` leaves out up to 300 ticks, so each took up to 10 s off that.

**Fix.** The opening moves every tick in that record by as many as it leaves out. That includes a player's allowance of new bodies, which was refilled early.

**What else goes by ticks,** from reading the code:

| | |
|---|---|
| Answers to inputs, the log's calls, held places, absent players | They count seals |
| Cues, also those that wait for a show's rules | The opening moves them |
| A module that has been loaded | It takes over in the tick that the operator was told, or the first after it |
| The calls in history's registers | They are aged by ticks, and stay so. It matters only to a `restore` just after a switch, with over 5,120 calls in 45 s |

**Test.** `the_ticks_that_a_switch_leaves_out_do_not_age_a_sessions_ending` bounds the time from both sides. `an_upgrade_keeps_every_session_call_and_answer_also_with_other_shards` asked for the same ticks, and now asks for each to have moved by exactly the jump.

**Cost.** None.
