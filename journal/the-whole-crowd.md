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
piece is coded, from where the slice's last delta left off. On the crowd `show` below:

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

## What a player gets

`cargo bench --bench whole_crowd`: real physics, a real gate and real sessions, in virtual time, with 2% loss in bursts, from 15 to 35 s after joining. In `show` the pit
presses, jumps, shoves, moshes and surfs, and the whole plaza walks. Two players stand at each of 60 and 300 ms, and the worse is given.

| Crowd | Away | Frames / deltas / fine, kbit/s | Whole after | Shown | Age p50 / p99 | Error p99, cm: all / worst frame / within 20 m |
|---|---|---|---|---|---|---|
| `show` | 60 ms | 110 / 109 / 28 | 13.5 s | 100% | 1.3 / 1.8 s | 42 / 42 / 41 |
| `show` | 300 ms | 111 / 110 / 19 | over 15 s | 99.6% | 2.0 / 2.5 s | 42 / 43 / 44 |
| All walk | 300 ms | 103 / 114 / 24 | over 15 s | 99.8% | 2.0 / 2.5 s | 43 / 43 / 39 |
| All run round a field | 60 ms | 108 / 96 / 30 | over 15 s | 99.9% | 1.3 / 1.8 s | 37 / 37 / 31 |
| All run round a field | 300 ms | 108 / 98 / 28 | over 15 s | 98.8% | 2.0 / 2.5 s | 37 / 37 / 34 |
| All run, and swerve each second | 60 ms | 120 / 125 / 0 | never | 62% | 1.4 / 1.8 s | 78 / 79 / 77 |

The last row is from before frames lost their last 4 kbit. The most in any second was 288 kbit. At 200 kbit a player has a third of `show`, and at 100 only the nearest and some of the next 200.

Without a second copy of each repair, a test at 300 ms had a frame at 88 cm: the repair was lost too, and there is no time to ask twice.

**What is missed.**

- A far player's join can take over 15 s. Keys are paid for from what deltas leave, and that is only 20 to 30 kbit at the end.
- When all 40,000 swerve, even cells of 1 m do not fit, and a showing each second cannot follow them within 75 cm.
- Beyond about 44,000 bodies a player gets an even sample, and not the nearest 40,000. Slices go by number; that would need slices for each region.
- The aims of 1.5 s and of 15 cm within 20 m. The fine layer has room for about 3,000 bodies a second, which is 10 to 12 m of the pit.

## What it costs

`cargo bench --bench fan_out -- 2000` against 61a1909's parent, alternately, on a busy computer: a gate's logic went from about 4.4 to 8.9 µs a frame. That is 135 µs for a
player-second, or 13% of the 43 cores that a full house took on a hundred machines. It is arithmetic, not a run; where players share connections the share is larger. Packing frames is about half of it.
Coding a tick takes 0.7 ms of the backend's thread, after that tick has been handed on.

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
| 1,000 kbit | 23 / 36 | 323 / 336 | all |
| 150 | 71 / 147 | 376 / 466 | all |
| 110 | 92 / 622 | 393 / 960 | 67 to 93% |

A rehearsal whose bots stalled looked like thin lines to every gate, and the rate then crept back for 40 s. It now climbs ever faster once it has passed the rate at which
the line failed. The figures above are from before that. A client that stalls again and again is still thinned.

A very thin line is late at times. We think that those are its first seconds, before the gate has found the rate, but did not look. A client that knows its line should name a budget.

## What full houses on real machines found

| Seen | Cause | Now |
|---|---|---|
| A player's crowd 6 m out, during or after 150 ms of lag | A longer path shows twice, on the way up and on the way down. That was two slow windows, or two rises and jitter's third: 121 of 600 such paths were cut, and stayed cut until the old round trip was forgotten | It takes five rises with no long level stretch between, or four slow windows (two that lose packets). None of the 600 is cut |
| Error p99 45 to 48 cm | When half the crowd began to jump, one large delta made cells a fifth larger, for up to ten seconds. And a swaying body was drawn too far from its cell's middle | Cells grow after two large deltas, by a tenth: 46 to 44 cm in the benchmark's `peak`. Pulling three quarters of the way and not half: 40 to 41 |
| 86% shown after a drain | Not the drain, as we first thought. A body that was missing from the next showing was not drawn at all, though it had up to a second still to go; and 40% left at once | It is drawn going on as it was, until that showing |
| The coarse grid 2.2 s apart after a stall of 0.6 | A round of it took 1.6 s, so a stall just before its end was too long however fast it caught up | 168 cells and not 240: 1.1 s |
| 305 to 312 kbit in a second | **Not found.** As it is sent, traffic holds through stalls and slow rounds. Full packets are 290, so 70 ms of bunching on the way would do it, and QUIC shows a hold-up only when it is longer than the 150 ms that an acknowledgement may wait | Not mended. A client could report bunches in its `Watch` |

Smoothing a walker's place by its last move gained nothing, and neither did taking on slices when the line is fuller.

## Spectators

A spectator could have been a session in the log with no body. But nothing that they do lasts, so any gate lets one in on their ticket alone, and the control group does no work for
a million of them. The price: one ticket can watch through several gates at once, and there is no cap on spectators but overload.
