# Bug U46: a player who had been refused too often got no answer, and stayed shut out

**Who found it.** A reading of the journal.

**How it showed.** A client that ignored `retry_after` at closed doors was turned away as `TooOften` from its 101st knock, also after the doors had opened. From its 129th it got no answer.

**Cause.** The log remembers every ending for two minutes, so that no copy of a hello can begin a session that was refused. It bounded that memory by a count, and refusals counted, even those that the count had caused.

**Fix.** Refusals are bounded by their rate. Only sessions that began count towards `TooOften`. A player with 160 endings is refused once a second, for the true reason, and is let in without a wait as soon as there is none.
That also replaced a special case for overload, in which such a player was left waiting.

To forget the oldest refusal would let that session have a second ending.

**Tests.** `a_player_who_comes_too_often_is_told_so_however_often_they_come`, `one_who_knocks_without_a_pause_is_refused_more_slowly_and_gets_in_as_soon_as_anyone_may` and `one_who_knocks_all_through_a_long_overload_gets_in_when_it_ends`.
The last knocked until it got no answer, and now wants one to each of 499 knocks.

**Cost.** One player can have about 400 endings on record, where it was 128.
