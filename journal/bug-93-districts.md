# Bug 93: districts hold under 99% of some players' nearest (open)

**How it shows.** In a crowd of 72,000, 4 of 25 cameras were shown 96 to 98% of their nearest 40,000. Crowds of up to 48,000 have no districts.

**Cause.** A district is only a tenth wider than what a player is owed, so a player must stand very near to its centre, and there are twelve centres.

**What was tried.** More centres, in a model of one slice. This is the worst player's share, in percent, with players up to the crowd's very edge:

| Centres | 72,000, even | 100,000, even | 100,000, with a pit |
|---|---|---|---|
| 12 | 82 | 77 | 75 |
| 25 | 96 | 91 | 87 |
| 64 | 99 | 97 | 93 |
| 144 | 99 | 99 | 100 |

A gate codes each district in every tick, and 144 would take longer than the tick. Districts of 60,000 with 36 centres were enough for the last crowd, but need larger cells to fit a
player's line, which misses the guard on error instead. Neither was kept.

**What is left to try.** Tiles that do not overlap, of which a player is sent the nearest. That is a new code, in both clients.

**Test.** `wherever_a_player_stands_their_district_holds_their_nearest_40_000`, in `crates/wire`, is expected to fail.
