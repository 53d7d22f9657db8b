# Inputs at a stalled gate

## The problem

Since [no seal waits for a gate](no-seal-waits-for-a-gate.md), `noisy-neighbours.toml` accepted 99.3 to 99.7% of the timely inputs from 250 to 300 ms away. The guard is 99.9%.
The simulator's weather refused none of 15,060, so it was not known why.

## Finding out

The simulator lacked the scenario's `lag` cue, and its count forgave 3 ms for the gates' clocks. Nearly all of these inputs come in the last 3 ms.
It now lists every such input, with when each copy arrived and was read (`cargo run --profile hunt --example missed_seals 4 list`).

Real processes got the same list from a temporary trace, in a copy of the scenario that keeps only players from 100 ms up: 810 of them, on six cores. One run had 300 such inputs.

| Cause | Inputs | Seen in the simulator |
|---|---|---|
| A shard's leader woke from a pause, and sealed before it had read its sockets | 214, in two pauses | No: it reads first |
| The player was far and had not proved it. Jitter put the input in time at one gate and late at the other, and the first was stalled | about 65 | Yes |
| The line had turned long in the last 0.2 s, so the partner's copy left too late | 15 | Yes |
| Both gates stalled | about 6 | Yes |

Two suspects were innocent: no partner held a copy back, and copies were not too few.

## A leader that wakes

A process that is stopped in `epoll_wait` is interrupted when it goes on. The shell took that for a wait with no events. One that is stopped in mid-turn read its clock afresh, but not its sockets.
Either way the shard saw that a seal was overdue and made it. Mostly a follower had been elected by then, and the seal was void. Otherwise all that gates had sent during the pause was lost, in every band.

The shell now polls again when it is interrupted, and a part whose last look is over 4 ms old looks again before it is woken. The first of those alone left the two pauses in the table.
With both, a run had none. It costs one poll after each stall. No test holds this, as it needs a real stop at the right moment.

## Proving that one is far

Until a player has, they may not stamp ahead, so an input from late in a tick arrives as the window closes. With one copy at one gate and two at the other, exactly one gate has a third of those in time.
About one in twenty of those meets a stall. So the loss is in proportion to how long the proof takes. That was 2 to 5 s, for three reasons.

1. **The step passed for jitter.** Samples from both paths gave a spread of 150 ms, which fades by 3% a ping. Jitter is now that of the present path's samples.
2. **One stall passed for a busy gate.** The doubt held the longest wait of eight pongs. A gate that stalls adds nothing to the quickest trip, so the median now bounds it.
3. **Nothing pinged until an input had been refused,** and the proof then took 700 ms. An answer that is 350 ms late now puts a ping in each packet, until one pong is back. With pings so close, 350 ms prove as much.

In virtual time, with four shows of 36 players whose lines are 150 ms longer for 7 s. Each cell has the inputs that were refused though in time, and those that were late.

| | From 100 to 150 ms, of 63,600 | From 250 to 300 ms, of 59,800 |
|---|---|---|
| Before | 67; 4,109 | 44; 9,362 |
| 1 and 2 | 58; 3,484 | 2; 5,542 |
| And 3 | 31; 2,250 | 2; 5,532 |

1 and 2 were not run apart. They mend the end of a lag, where a far player had to prove it all again. With only those, one near player in 300 stamped ahead on a line that stalls in step with their pings: the inflated jitter had been guarding against that.
Closer pings see such a line's spread, and that test passes again. From 15 ms, the last late input after a line turns long comes after 1.4 s, where it was 2.3.

## What was not built

- **More copies at the edge.** Four to each gate would halve the inputs that only one gate has in time. But that works only because our emulated links draw each packet's jitter anew. A real line delays packets that follow each other alike.
- **Every copy at once.** It would save the first 0.2 s of a lag, for up to four times the packets to partners.
- **Accepting a copy that is a little late** while the other gate is silent. That breaks P3.

## The limit

An input that only a stalled gate has in time is lost, unless the seal waits. A player cannot know of a longer line in less than its round trip, or prove it with fewer than eight pings: about 1.1 s from 275 ms. We take 1.4.
Those within about 8 ms of 250 may never prove it, as a gate reads only every 6 ms and that counts as doubt.

## On real processes

The copy with 810 players, on six cores of a computer that was busy with builds. Accepted from 250 to 300 ms, which was the worst band in each run:

| Build | Seed | Accepted, % | |
|---|---|---|---|
| Before | 101 | 99.82 | A shorter copy, with more far players |
| Before | 102 | 98.80 | Void: the bots fell behind |
| 1 and 2, and a second poll | 102 | 99.66 | |
| All | 102 | 99.93 | |
| All | 103 | 99.90 | Void |
| All, and [one bucket](one-bucket.md) | 201, 202 | 99.93, 99.93 | |
| The same | 203 | 99.88 | Void |

No near player stamped ahead in any. `touring.toml` passed, with 99.98% in its worst band. `far-side.toml` with 600 players had 99.91%, but was void, and its acknowledgements still miss their guard.

The whole scenario, on twelve cores with `--nodes 12 --gates 6`, passed with seed 301: no late tick, and 99.93% in the worst band. Seeds 302 and 303 were void, as the computer was full and the bots fell up to 18 s behind.
They had 99.75 and 99.01%, and 17 and 161 inputs stamped ahead by near players. Those were not traced, so it is not known whether the shorter proof had a part in them.
