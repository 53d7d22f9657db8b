# Bug 182: a player was told `Banned` after their unban had been confirmed

**How it showed.** With a gate cut off for 0.4 s around an unban, 24 of 24 joins there were refused, and 2 of 24 with no fault. Found by a check of the promises.

**Cause.** A gate goes by its own copy of the list while its lease lasts. An unban was confirmed at once.

**Fix.** It is confirmed when every lease that was given without it has ended, as a change of ticket keys is. Since [154](bug-154-an-ended-session-is-forgotten.md) the log judges every hello, so only a standby needs that.

**Test.** `an_unban_is_confirmed_only_when_no_gate_can_have_a_lease_on_the_ban`.

**Cost.** An unban takes a second, and a director takes 32 of stewards' at once.

**What failed.** At first it waited outside the limit on waiting calls. A check's 150 unbans at once took all of a director's turns, and `/status` got no answer for half a second.
Now a call keeps its place: `a_call_keeps_its_place_until_it_is_confirmed`, which was not run without that.

**Review.** The case that showed it was played again on real processes: all 42 joins and resumes were welcomed, at a gate that was cut off, paused or sound. No test was eased, and nothing was found.

**Second review,** on real processes. Unbans do not wait for each other: 24 callers made 24 a second. The audit's `calls-race-players` makes 4,000, and passes, but in about four minutes where one was planned. By reading, only a standby still needs the second.
One gap was found, twice in two runs. An unban waits in one of a director's 48 turns, beyond a steward's share. With 150 going at once, the operator's calls there took 2.1 s, and its `/status` over 0.5 s. As many bans do not do that.
