# Bug 93: districts held under 99% of some players' nearest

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

Two more designs were tried in models of one slice, with 600 to 900 players in each crowd. A finer lattice, coded only where a gate has players, is no cure either: with a pit like that of `hundred-thousand.toml`, 144 centres left the worst
player 97% of 72,000 and 95% of 100,000, and 196 left 99% and 96%.

Centres that follow the players do reach 99%. Each player who has less in every district gets one centred on them. That took this many:

| Crowd | 52,000 | 60,000 | 72,000 | 100,000 | 200,000 |
|---|---|---|---|---|---|
| Districts, for 99% | 7 | 16 | 31 | 62 to 65 | 189 |
| With the best choice of centres that a greedy search found | 8 | 13 | 24 | 49 to 53 | 151 |

It was not built. Gates would no longer agree on their districts, so each change of gate would cost thirty keys, which is over 10 s of a thin crowd. And a walker would change district every 10 s or so, again with thirty keys.

**What is left to try.** Those centres, with three more things: holdings that name each slice's centre, so that another gate can go on from it; a delta from one district to another, which the present code can say; and districts that are coded only when they are asked for.
Tiles that do not overlap would need a new code in both clients, and by arithmetic do not fit the line.

**Fix.** Those three things, and a code in which a district costs microseconds: see [the far crowd, with room](../the-far-crowd-with-room.md#the-nearest-40000).

**Test.** `wherever_a_player_stands_or_walks_their_district_holds_their_nearest_40_000_and_any_gate_goes_on_from_it`, in `crates/gate`.
