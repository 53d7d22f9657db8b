# BG1: on a low budget, the same streams were always lost

**Who found it.** An independent test of the fix that lets any performer stream.

**How it showed.** With 17 streams on one beat, a fan on 140 kbit got 117 of 120 samples of sixteen, and 4 of the last.

**Cause.** There are 16 places. The stream that was left over went on air in the next round, in which a narrow line has no frame, and lost its place in the one after. Being served last, it was left over again at every beat.

**Fix.** The order moves on only in a round that leaves somebody waiting. So a stream that had to wait is first at the next beat.

| Tried first | Result |
|---|---|
| 32 places, each kept for two rounds | 40 streams got 62 to 81 samples each, which is not turn about |
| Take another of the equal places in each round | No change: the same stream was still left over |

**Test.** `a_player_on_a_low_budget_gets_every_one_of_many_streams_that_keep_a_beat`.

**Cost.** None.
