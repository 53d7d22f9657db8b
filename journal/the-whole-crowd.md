# The whole crowd in the same 300 kbit/s

## The problem

A player in the pit was sent the people within 3 m, and the page invented the rest. The guard asks for 99% of 40,000 bodies, each by its own number,
within 45 cm, with no more traffic and no more packets. Frames already took 984 of a packet's 1,100 bytes. So there were two jobs: halve the frames, and code
40,000 bodies in what that leaves, once for everybody. [docs/whole-crowd.md](../docs/whole-crowd.md) says what was built.

## What a prototype had found

On a lively crowd, 300 ms away, with 2% loss in bursts:

| The far crowd | kbit/s | Worst age | Error p99, cm: all frames / worst frame |
|---|---|---|---|
| **Differences, sent again on request** | 114 | 2.7 s | 39 / 62 |
| Rolling keys, 55% Reed-Solomon | 285 | 2.7 s | 40 / 57 |
| Low bits of places only | 170 | 4.3 s | 40 / 63 |

It packed the near tiers against frames that the player had acknowledged, in 71 to 93 kbit. Frames that stood alone cost it 120 to 138, which left too little.
We kept its slices, cells, keys and fine layer, and departed from it in three ways.

**Frames still stand alone.** Acknowledged bases need 48 KB for each player at the gate and again in each bot, and a second format for partners. Sorting strangers
by number and coding the gaps, and writing the final scene against the provisional one in the same packet, brought frames to 103 to 111 kbit, grid and five performers
included. That is 10 to 35 kbit worse than acknowledged bases, which we did not build. It is where to look first for more room: see the misses below.

**Far bodies have no facing.** A walker faces the way that it goes, and the fine layer gives the facing of those nearby.

**No trained tables.** The prototype had 31 KB of them, which a stranger's decoder would have to copy, and which fit only crowds like ours. Every chance is now counted as the
piece is coded, from where the slice's last delta left off. On the crowd `show` below, while keys still carried history:

| Model | Delta, bytes | Key |
|---|---|---|
| **Two earlier moves as context; counts carried over, up to 63** | **459** | **3,950** |
| One earlier move | 487 | 3,853 |
| No counts carried over | 475 | 3,738 |
| Counts up to 255 | 467 | 3,966 |
| Also which way the neighbours within 5 m went | 461 | 4,111 |
| Without jumps, surfers and heights | 449 | 3,766 |

We guessed that neighbours would pay in the pit, whose sway is shared. They saved 3 of its 199 bytes and cost the plaza 6: a slice has only one body in 4 square metres.

A view looks at three ticks, and not at all 30 as the prototype's did, so that a gate which misses one tick can still write the same bits as the others. It leaves out
three showings, and its next deltas span the gap.

## History is worth little, so keys leave it out

At first most joins at the peak took over 15 s, and a pit player 300 ms away was shown 97.5%. With room `R` in a packet, deltas `D` and keys `K`, a join takes `K / D * ln(R / (R - D))` seconds, and `R - D` was about 100 bytes.
We went looking for a better predictor, with ideal code lengths on recorded crowds. These are the bytes of a delta's moves:

| Contexts | `peak` | All walk | All run | All swerve |
|---|---|---|---|---|
| As they were: 200 sets | 462 | 463 | 395 | 1,000 |
| **40 sets, and whether the body is in a dense crowd** | **447** | **466** | **397** | **978** |
| Three earlier moves, falling back on coarser contexts | 444 | 451 | 375 | 982 |
| Six models mixed logistically, with six lookups for each bit | 432 | 450 | 374 | 973 |
| No history at all | 520 | 589 | 1,183 | 1,073 |
| No history, over 2, 3 and 4 periods | 739, 887, 1,001 | 848, 1,011, 1,132 | 1,615, 1,877, 2,041 | 1,362, 1,512, 1,610 |

So our guess was wrong: rounding noise is most of a delta, and no predictor saves more than 7%. But the last two rows showed the way. History cost a key about 1,200 bytes, and saves a delta 70.

- **Keys carry none.** The three deltas after one are coded for what the player has. Then everyone has the same history again, and shares the usual delta.
- **A player who is behind leaps** up to five periods in one delta, if that is shorter. A slice that was given up used to need a key.
- **Only the usual delta is always coded.** Whoever first needs another makes it, once for the gate. A gate with no newcomers codes no keys.
- **Cells grow in proportion, up to 3 m.** They used to stop at 1 m, and then slices were left out.

## What a player gets

`cargo bench --bench whole_crowd`: real physics, a real gate and real sessions, in virtual time, with 2% loss in bursts, from 15 to 35 s after joining. In `show` the pit presses, jumps, shoves, moshes and surfs,
the whole plaza walks, and every connection is cut once. `peak` adds a circle pit, 30 inputs a second, lag, a stall, and 2,000 who leave and return. Each figure is that of the worst player.

| Crowd | Away | Frames / deltas / fine, kbit/s | Whole after | Shown | Age p50 / p99 | Error p99, cm: all / worst frame / within 20 m |
|---|---|---|---|---|---|---|
| `show` | up to 150 ms | 110 / 106 / 15 | 10.5 s | 100% | 1.6 / 2.2 s | 39 / 46 / 40 |
| `show` | 300 ms | 109 / 105 / 10 | 11 s | 98.4% | 2.0 / 2.9 s | 44 / 101 / 50 |
| `peak` | up to 150 ms | 114 / 113 / 3 | 13 s | 99.96% | 1.8 / 2.5 s | 40 / 55 / 42 |
| `peak` | 300 ms | 111 / 116 / 3 | 13.5 s | 99.96% | 2.0 / 2.5 s | 40 / 55 / 45 |
| All run round a field | any | 109 / 97 / 22 | 13.5 s | 100% | 2.0 / 2.5 s | 37 / 37 / 32 |
| All run, and swerve each second | up to 150 ms | 116 / 119 / 3 | 13.5 s | 100% | 1.6 / 2.1 s | 160 / 162 / 156 |
| All run, and swerve each second | 300 ms | 116 / 121 / 0 | 13.5 s, and over 15 | 100 and 98.2% | 2.0 / 2.5 s | 160 / 162 / 161 |

The most in any second was 289 kbit. At 200 kbit a player has a third of `show`, and at 100 only the nearest and some of the next 200.

Without a second copy of each repair, a test at 300 ms had a frame at 88 cm: the repair was lost too, and there is no time to ask twice. A newcomer does without it, and has their keys sooner.

**What is missed.**

- A cut connection costs a player 300 ms away a second or two of the crowd. That is the second row: without the cut, it is like `peak`.
- When all 40,000 swerve, they cannot be within 75 cm. Cells of 1 m gave 78 cm and took 777 bytes, so only 62% were shown. We show everyone, in cells of about 2.5 m.
- The aims of 1.5 s and of 15 cm within 20 m. The fine layer has what is left, which at the peak is next to nothing.

## The nearest 40,000

| Design, for 100,000 | |
|---|---|
| Everyone, in larger cells | Cells of about 2 m, and keys for 100,000 |
| Regions that do not overlap, of which a player takes the nearest few | By arithmetic, each region's header and fresh model, and walkers who cross borders, add a half: 33,000 bodies fit |
| Tiles that a gate splices for each player | The fewest bits, but work for each player in each tick, and two new decoders |
| **Twelve overlapping districts of 48,000, each coded as the whole crowd is** | One piece in a tick, as before, and no change to the protocol or to any client. The gate codes twelve deltas in a tick and not one, but only in such a crowd |

Only the last was built. In the benchmark's `100000`, whose crowd is that of `hundred-thousand.toml`:

| Players | Of their nearest 40,000, shown | Error p99 | Deltas, kbit/s |
|---|---|---|---|
| Three in the pit | 100, 99.7 and 93.4% | 37 cm | 90 to 96 |
| Three in the plaza | 99.8, 96.8 and 93.6% | 55 to 66 cm | 121 to 124 |

A player who stands far from every centre lacks some of the farthest of their 40,000. Larger districts would need larger cells, and more of them more of the gate's time.

## What it costs

`cargo bench --bench fan_out -- 2000` against 61a1909's parent, alternately, on a busy computer: a gate's logic went from about 4.4 to 8.9 µs a frame. That is 135 µs for a
player-second, or 13% of the 43 cores that a full house took on a hundred machines. It is arithmetic, not a run; where players share connections the share is larger. Packing frames is about half of it.
Coding a tick took 0.7 ms of the backend's thread, after that tick had been handed on, while that included a key.

The first version cost 17 µs, and tripled the owners' work too. `array::map` in a record's accessors was not inlined in a release build. No test could have noticed.

In Node, on the same busy computer, decoding a delta took 1.1 ms, and placing 40,000 bodies 0.7 ms (1.8 at p99).

## Lower budgets and thin lines

At 100 kbit, headers and the nearest alone came to about 110. So under 150 a frame holds two ticks, each written against the one before: the second costs a third of the first.
Filling each packet to the ceiling then made the next frame miss it, once a second. What is optional now leaves room for the next frame, counting what will have left the window by then.

The gate finds a thin line from receipts, so that no client needs logic for it. Loss alone is no sign, and neither is a longer path; a test holds it to both. In the gate's
tests, on 110 kbit, a player got 125 of 300 final ticks without this, and provisional state 558 ms old at p99. With it they get all 300, and 217 ms, of which 55 are the path and 55 the packet's own length.

Through the real relay (`bad_path`; 100 ms round trip, 2% loss, 2,500 bodies, 30 inputs a second, from 3 to 20 s after joining):

| The relay carries | Provisional age p50 / p99, ms | Final | Bodies drawn at the end |
|---|---|---|---|
| 1,000 kbit | 24 / 31 | 324 / 557 | all |
| 150 | 49 / 209 | 349 / 654 | all |
| 110 | 104 / 724 | 404 / 2,589 | all for four of five players, and 43% |

Final ticks that were lost are now asked for again, and count here with their full age. Before that, their p99 was 336, 466 and 960 ms.

A rehearsal whose bots stalled looked like thin lines to every gate, and the rate then crept back for 40 s. It now climbs ever faster once it has passed the rate at which
the line failed. A client that stalls again and again is still thinned.

A very thin line is late at times. We think that those are its first seconds, before the gate has found the rate, but did not look. A client that knows its line should name a budget.

## What full houses on real machines found

| Seen | Cause | Now |
|---|---|---|
| A player's crowd 6 m out, during or after 150 ms of lag | A longer path shows twice, on the way up and on the way down. That was two slow windows, or two rises and jitter's third: 121 of 600 such paths were cut, and stayed cut until the old round trip was forgotten | It takes five rises with no long level stretch between, or four slow windows (two that lose packets). None of the 600 is cut |
| Error p99 45 to 48 cm | When half the crowd began to jump, one large delta made cells a fifth larger, for up to ten seconds. And a swaying body was drawn too far from its cell's middle | Cells grow after two large deltas, by a tenth: 46 to 44 cm in the benchmark's `peak`. Pulling three quarters of the way and not half: 40 to 41 |
| 86% shown after a drain | Not the drain, as we first thought. A body that was missing from the next showing was not drawn at all, though it had up to a second still to go; and 40% left at once | It is drawn going on as it was, until that showing |
| The coarse grid 2.2 s apart after a stall of 0.6 | A round of it took 1.6 s, so a stall just before its end was too long however fast it caught up | 168 cells and not 240: 1.1 s |
| 305 to 315 kbit in a second | See below | |

Smoothing a walker's place by its last move gained nothing, and neither did taking on slices when the line is fuller.

## The ceiling

Busy machines showed up to 315 kbit in a second. We guessed at the gate, and starved two real gates by turns in virtual time, with full packets: they never passed 291. The clue was that the one full house with no shared
connections stayed at 299, though it was the most overloaded. **The bots' meter was wrong,** in two ways:

- A bot that is behind reads its partner's WebSocket before its own gate's backlog. The sliding window took packets to be in order, so one pong that was read 100 ms early kept three older packets in it.
- TCP joins what waits to be read, and stamps it all with its last byte. Six messages sent 33 ms apart, and read late, had the same stamp.

The meter now sorts packets, and spreads those that share a stamp over the time in which the bot was not reading. Both faults are shown by tests, but no full house had been run again when this was written.

The search found real weaknesses too. A gate billed its partner's frames by its own rounds, which a stalled gate lacks, and urgent frames could use the room that was kept for the partner. Now it bills by the tick, and
that room is reserved. The fine layer leaves a tenth of the ceiling to the path. And a pong from a partner that had just become the player's gate threw their clock by 9 s.

Budgets under 200 kbit used to yield while two gates sent. Now both send two ticks at a time, and both know the budget from the hello on. Holding even 100 kbit that way worked, but cost up to 361 final ticks in a show of 260
players, and left one with no provisional state for good. Final ticks come first (P4), so a budget under 140 still yields: in the simulator's slow, paused, killed and drained gates, 100 reached 118.

## Spectators

A spectator could have been a session in the log with no body. But nothing that they do lasts, so any gate lets one in on their ticket alone, and the control group does no work for
a million of them. The price: one ticket can watch through several gates at once, and there is no cap on spectators but overload.
