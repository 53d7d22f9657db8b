# The far crowd, with room

## The problem

On 65 shared machines a full house was shown 96% of the crowd against the guard's 99, and most runs had a frame 120 to 160 cm out. Each player was sent 277 of their 300 kbit/s whether or not they needed it,
so any hiccup pushed somebody out of the picture, and a path that stood still for 90 ms passed the ceiling. [The whole crowd](the-whole-crowd.md) has the design that this page changes.

## A line that only loses packets

Two windows of 400 ms in which two packets of twelve were lost counted as a full queue, if the path had also grown longer. And delay was a round trip, in which a longer path shows twice and a stalled gate once more.

- **Delay is now that of the way down.** A receipt says when its message came, by the player's clock. Only differences are used, so the clocks need not agree.
- **It takes four short windows in a row.** A bottleneck never delivers in full, and a lossy line often does. The cut is to the best of them.
- **A line's usual losses are learnt,** and a cut for losses alone is undone if a third of them remain.

In the unit tests' model of a line, with 200 seeds of 60 s each:

| The line | Ever cut: before, now | Of the time: before, now |
|---|---|---|
| Loses 2% in bursts, and grows 150 ms longer | 2, 0 | 0.2%, 0 |
| The same with 4% | 34, 0 | 3.2%, 0 |
| That, while the gate loses half its time | 40, 1 | 5.4%, 0.02% |
| Loses 10%, and grows longer | 129, 0 | 28%, 0 |
| Loses 20% | 190, 0 | 48%, 0 |
| Loses 33% | 200, 119 | 95%, 3.6% |

| A line that is really thin, and its queue | Found after, s: before, now | Then used, % |
|---|---|---|
| 96 kbit, 400 ms | 1.8, 1.8 | 91, 91 |
| 160 kbit, 400 ms | 2.2, **2.7** | 91, 91 |
| 240 kbit, 400 ms | 6.3, 3.2 | 96, 96 |
| 160 kbit, 2 s | 3.6, 3.6 | 86, 86 |
| 120 kbit, 30 ms | 1.3, 1.3 | 104, 101 |

A gate's stalls alone never caused a cut, before or now: that guess was wrong. Our first try learnt usual losses while a limit held, and so took a policer's drops for the line's own, and sent it 130% of its rate.

## A tick that comes late

A gate passes over a tick whose scene is 60 ms late, and indexes it when it comes. The coder did not show such a tick, so one slice went two seconds without a showing. We think that this was the frame of 120 to 160 cm:
the size fits, and slow gates pass over ticks often. The real runs' records cannot confirm it.

| Option | |
|---|---|
| Show the slice from the next tick | Two gates would then differ on one body and tick (P5), and so would the two later showings that sample it |
| Hold all later ticks until it comes | Built first. It makes all 30 slices late, so its patience must be short: about 8 ticks |
| **Hold only every tenth tick** | A showing reads only ticks that are a multiple of 10 apart, so the coder is ten lanes. Waiting for up to a period costs nothing that was not lost anyway |
| Ask a partner for the showing | It would also mend a tick that never comes. Not built: no node then has it for two seconds, and that is mostly a fault that is waived |

Showings therefore reach frontends out of order, and a player's cursor goes back for them.

## A change of gate

A new gate took every slice that a player held to have a full history. For three seconds after a key or a leap that is false, the delta failed its checksum, and the slice needed a key. So a newcomer who was moved began again,
and so did one who had just caught up. Holdings now carry each slice's history, in two bits.

A player who was over a second behind leapt to the newest showing, which saves 18% of the bytes and skips a showing that they have yet to draw. With room, they now skip only those that are too old for that.

A gate that sends a frame only in every second tick had room for 400 bytes of crowd a tick, where a full house takes 450, and gave slices up. It now has the deep bucket of a thread that stalls, and adds a packet once three deltas wait.

## Bends in place of the fine layer

The fine layer took all that was left: 12 to 34 kbit/s at a full house, and most of the time that filling a packet took. It bought 2 cm within 20 m. Small moshing crowds needed it for their 45 cm, and still missed that.
We modelled other ways on 12 s of the bots' own crowds, with ideal code lengths:

| `rowdy-night.toml`, 7,500 bodies | kbit/s | Error p99, cm |
|---|---|---|
| Cells of 62.5 cm | 25.8 | 48.4 |
| The same with a fine layer for everyone, by arithmetic | 86 | 46, as it was rehearsed with one that filled the line |
| Cells of 44 cm | 31.0 | 42.3 |
| Cells of 31 cm | 36.9 | 38.9 |
| **A bend for each who would be 45 cm out: 3.7%** | **28.8** | **41.6** |
| For each who would be 40 cm out: 7.2% | 31.0 | 39.0 |

Among 400 who all mosh, bends from 45 and 40 cm give 43.5 and 39.2 cm, from 56.9. So the threshold is 42. The error is in the straight line and not in the cells, so bends go only to those who turn, and only in a showing that has many of them.
They are a piece of their own, and not notes, as they need the tick 30 before, and a gate that lacks that must still write the same notes.

The fine layer stays for one thing: the facing of those who stand near. That lasts, so it comes in one tick of seven, for the nearest thousand or so, in under 2 kbit/s.

## Fewer bytes for a full house

| By itself | kbit/s |
|---|---|
| The fine layer as above | -10 to -32 |
| No coarse grid for one who has the whole crowd | -5.5 |
| A fragment's heading of one byte, from five | -1.0 |

We looked again for a shorter delta, in the same model, on the bots' crowd of `peak.toml`:

| | kbit/s | Error p99, cm |
|---|---|---|
| Squares of 62.5 cm, with a log-linear model over five predictors | 100.5 | 40.0 |
| Squares of 66 cm; 68.75 | 97.8; 95.7 | 41.8; 43.3 |
| Hexagons of the same area as 62.5; 68; 72 | 100.1; 95.7; 92.6 | 38.1; 40.6; 42.5 |
| Keeping a body's cell until it is 42 cm out | 95.4 | 42.2 |
| For one who sways, the mean of three samples | 99.7 | 42.5 |
| Drawing a walker nearer to where its last move led | 100.5 | 40.6 |
| Squares of 68.75 cm, and bends from 45 | 101.2 | 41.5 |
| A showing every 1.2 s | 91.9 | 42.2 |

Nearly all lie on one line, at about 2 kbit/s for a centimetre. **Only hexagons are off it,** by 2 cm or 4 kbit/s. They were not built: that is 2% of a player's bytes, for a second meaning of a cell in clients, clips, the fine layer and the audit.
They are the next thing to try. The same model gives the middle of `full-house.toml` 79 kbit/s.

## The nearest 40,000

Twelve districts left the worst placed player 72% of those whom they are owed ([bug 93](bugs/bug-93-districts.md)). It takes hundreds, and each cost 0.6 ms a tick, and seven times that while anybody was joining it.

| Design | |
|---|---|
| A dozen districts of about 66,000 | By arithmetic 255 kbit/s, joins of over 13 s, and 40 s to change district |
| Regions that do not overlap, or tiles coded by where a body last was | Headings, and the area beyond the disc, make them cost as much as 60,000 bodies or more |
| Rows of tiles, cut out for each player | About as many bytes as we chose, and an estimated 45 µs more for each player and second |
| **A code in which each body's move stands alone** | Moves are coded once, and a district's delta is its members' codes end to end. So there can be as many districts as players need |

The code is the move's rank among those near the expected one, in a Rice code. On the bots' crowd of `hundred-thousand.toml`, in bits for a move:

| | Entropy | Rice or Golomb |
|---|---|---|
| One earlier move | 2.69 | 2.88 |
| **Two** | 2.52 | **2.68** |
| The adaptive model, for comparison | 2.41 | |

Its keys carry moves, so that no district needs the three early deltas of the whole crowd's code. A player takes the centre of the coarsest lattice that holds nearly all of their nearest. With 99.9%, for 2,439 players of that crowd:

| Members of a district | Districts | The worst player's share of their true 40,000 |
|---|---|---|
| **44,000** | 389 | 99.5% |
| 46,000 | 265 | 99.9% |
| 48,000 | 194 | 99.6% |

The smallest saves 10 kbit/s a player, which is worth far more than the gate's time that it costs. That time was more than we had reckoned. With 2,500 players, on a busy computer where the coder takes 2 ms a tick:

| | Pieces in a tick | Choosing and coding them, ms a tick |
|---|---|---|
| As first built | 470 | 29.6 |
| A district is taken at 99.7%, and kept down to 99.4% | 389 | 24.5, by proportion |
| Members are a bitmap, and its edge is found by counting and not by sorting; a district looks at bends only if it has enough | 389 | **14.9** |

That is on frontends' threads, about 180 µs for a player and second, where the twelve districts took the coder's. It is the first thing to make cheaper above 48,000: larger districts would, at 5 kbit/s for a third fewer.

The price of all this is a second code. The first cannot go: it is a tenth shorter, its keys are two fifths shorter, and stored clips hold it.

## What a player gets

`cargo bench -p quayside-gate --bench whole_crowd`, with lines that lose 2% in bursts. The means before are the study's, or sums of the benchmark's columns. *Now* includes [confirmed frames](../docs/protocol.md#frames), which took frames from about 105 kbit/s to between 35 and 63.
Without them this page's changes leave joins as slow as they were. In `show` every connection is cut once. In `peak` most paths grow 150 ms longer for 8 s.

| Crowd | Away | Mean kbit/s: before, now | Whole after, s | Shown, % | Worst frame, cm |
|---|---|---|---|---|---|
| `show` | 30 to 60 ms | about 265, **169 to 173** | 10 to 10.5, **5.5** | 100, 100 | 54, 40 |
| `show` | 150 and 300 ms | about 270, 189 to 211 | 9.5 to 11, 6.5 to 8 | 100, 100 | 40, 40 |
| `peak` | 30 to 60 ms | about 270, **176 to 192** | 10.5 to 12.5, 6 to 6.5 | 99.99, 99.99 | 42, 42 |
| `peak` | 150 and 300 ms | about 275, 201 to 212 | 11 to 12.5, 7 to 7.5 | 99.96, 99.96 | 42, 42 |
| `peak`, on 265 to 275 kbit | | about 260, 190 to 218 | over 15, 7.5 to 8.5 | 89 to 96, **99.96** | 62, 42 |
| `show`, on 200 kbit | 60 ms | about 190, 172 | never, 14.5 | 56, **100** | 40, 40 |
| `swerving` | | about 275, 211 to 271 | 13.5, 7 to 12 | 98 to 100, 99.9 | 162, **114**, and once 184 |
| `100000` | | about 275, 192 to 237 | now 9 to 13, and once over 15 | 93 to 100, **99.7 to 100** | p99 66, 40 |

The fifth row stands for a full house with a show's rules: a board takes at most 11 kbit/s, and that row gives up 25 to 35. No full house with the games was played.
A player on 200 kbit at the `peak`, who has room for only four fifths of it, had a frame 83 cm out, where it was 64 with a third.

A slice is not drawn before its first showing, so a join ends over a second after its last key. The last six keys are therefore of the showing before the newest. That was not measured by itself.

With two real gates, among 20,000 who stroll, neither a change of gate nor a thread that loses half its time costs any player a frame or a key. Both are tests.
We took that crowd's deltas for a full house's, but they are 63 kbit/s. Jostled until they are 112, it is the same up to 150 ms away. From 300 ms, one slice came about 0.6 s late in each test, and a frame was 113 cm out. That crowd turns at every showing, so it is the worst for guessing.

**Filling a packet** takes about 8 µs for a player and second in `fan_out`, by `perf`, where a profile of real gates had 21. The fine layer was most of that. A player who needs only deltas is now served from four cache lines and two queues, and not ten.

**A newcomer's codes** were made by the first frontend to need them, in the middle of a round, while the others waited. That is a key and six deltas in each tick, about 3 ms by arithmetic, for as long as anybody at the gate is joining.
The coder now makes those that were asked of any of the last three showings. It takes no less time in all, and its gain in a round was not measured.

## A gate that is covered throughout

On 81 shared machines, in two void runs, this design was shown 94 and 95% of the crowd, in 206 kbit/s. On a slow machine heartbeats are late, so a gate leaves its partner's share free nearly all the time. We guessed that this starves the crowd,
and played it with two gates that cannot hear each other, one of which loses half its time, in the jostled crowd:

| | Deltas, of 112 kbit/s: 15, 60 and 150 ms away | Worst frame, cm |
|---|---|---|
| The partner's share is 10,500 bytes a second | 102, 99, 76 | 163, 224, 290 |
| It is 7,500. It had used 6,650 | 112, 112, 97 | 38, 38, 275 |
| The bucket stays deep while a player changes partner, and fills while packets wait to leave | 110, 112, 117 | 44, 38, 38 |

The last row's two changes were not run apart. **The smaller share was taken back.** A dead gate's partner sends the coarse grid too, and then needs it all: at anything up to 10,000 it answered a backlog of 240 inputs in four ticks, where a test allows three.
With 10,500 and the last row's changes, the two nearer players have every frame, and the third is up to 208 cm out. The cure would be the small share while the two gates can show that they hear each other, however late, and the large one otherwise.
A player who is covered throughout is sent 224 to 253 kbit/s, of which 53 are the partner's.
So cover is likely to be much of why real machines were over the plan of 185. Their records do not count it.

## What is left

- **A tick that a gate never gets** still costs three showings.
- **A far player with no partner** whose gate dies may lack one slice for a frame, two seconds later: a delta that is lost while they catch up cannot be asked for in time. It would take parity packets.
- **The ceiling is still passed on real machines:** 328 and 416 kbit in those two runs, where it was 518 and 611. Their bots stood still for 0.6 to 8 s. We could not make gates send that, and did not find the cause.
  By arithmetic a path that stands still now passes it only after 300 to 700 ms, and not 90, but a player who is joining or catching up has no such margin.
- **A hold-up is billed at the whole rate,** though a player is now sent two thirds of it. Billing what was sent would leave more for the crowd where paths often stand still.
