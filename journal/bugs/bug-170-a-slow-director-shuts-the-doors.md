# Bug 170: a leading director behind a slow line shut the doors of an idle venue

**How it showed.** Found by a check of the core. With 80 ms added to what came to the leading director, 27 of 27 joins were refused as `Overloaded`, for as long as that lasted. There were six bodies, and every tick was final at 311 ms through the other two directors.

**Cause.** The leader took its own lag for the venue's. A tick is final when any director has announced it.

**Fix.** A director's heartbeat says how many ticks it has announced with time to spare. Ticks count as tight only as far as they were so at the quickest director. The slow one keeps the lead, as before, until it is 15 ticks behind.

**Test.** `a_leading_director_behind_a_slow_line_closes_no_door`. Without the fix the doors were shut for 8.7 s at 80 ms.

**Cost.** One more field in that heartbeat, in inner protocol 8.

**Review.** The script that showed it passes: 27 of 27 joins were admitted. The doors also stayed open with the leader 50, 200 and 400 ms away, with two directors slow, and with its whole machine 80 ms away.
In one of three such spells, beside other load, 6 of 180 ticks were late. With all three directors slow, ticks were late and the doors were shut, as they should be. The change was read, and eases no test. Its own test was not run.
