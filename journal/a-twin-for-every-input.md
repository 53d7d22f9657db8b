# A twin for every input

## The problem

At a full house an input was missing from provisional state for 196 ms at worst, against the guard's 100. A client copied an input to its partner only near the end of its window,
or at once if its gate had [stalled before](hedged-inputs.md). So a gate's first stall held up every input of its nearer players for as long as it lasted.

## The limit

A pass must have every input that reached a gate 67 ms before its frame starts. The last batch that is sure to make a pass leaves from a look 4 ms before that start, so **a running gate must have the input within 62 ms** of its first arrival at either.
Lines add up to 15 ms of jitter, which leaves 47 ms at the client. Two things follow.

- **Nothing can be asked for.** The median player's answer comes after 146 ms, and so would a gate's request for copies. Whatever covers a first stall is sent always.
- **Once is not enough.** Lines lose one packet in 200, and a stall strikes 280 players of a thread. And a copy starts the input's clock, so a stalled partner and a lost original miss the guard just as well. Each gate needs two packets within the 47 ms.

A player who acts in every tick needs no packet for the second, as the next input carries it. So the least is 30 packets a second to each gate at the peak, where the partner had 8.

## The options

All are in the commit "Try four ways to give a gate's first stall a twin".

| | The client | The partner |
|---|---|---|
| **Kept** | Sends each input to both gates at once, and to each again within 40 ms | Submits it, and answers only if the player's gate has lately stalled |
| A | The same | Submits it, and always answers. Nobody asks for hedges |
| B | Copies an input after 40 ms, with all that have been made since | As the first |
| C | As the first | Drops a copy once it has had a heartbeat that the player's gate sent later. Otherwise it submits it after 45 ms |

### In the simulator

`cargo run --example stalling_gates 4 100`: one gate of six stalls for 50 to 200 ms every 1.5 s, and some machine for 5 to 45 ms eight times a second. Each cell is of 76,000 to 80,000 inputs, from 15 to 70 ms away and then from 70 to 200.
Gaps between these players' inputs are drawn from 0 to 67 ms, so two in five need a packet for their repeat.

| | Inputs missing for too long | The longest, ms | Answers: p50, p99 | For 100 inputs: packets to gates | From gates | Submissions |
|---|---|---|---|---|---|---|
| Before | 31; 8 | 143; 106 | 14, 46 | 131; 160 | 167; 169 | 137; 214 |
| **Kept** | **0; 0** | 28; 34 | 17, 49 | 290; 294 | 168; 170 | 212; 212 |
| The same, with no packet for a repeat | 0; 0 | 34; 35 | 17, 49 | 209; 210 | 167; 169 | 211; 211 |
| A | 0; 0 | 37; 35 | 12, 43 | 290; 294 | 216; 217 | 212; 212 |
| B | 0; 0 | 56; 40 | 15, 46 | 172; 174 | 168; 169 | 211; 212 |
| C | 2; 4 | 102; 89 | 20, 60 | 291; 295 | 154; 156 | 123; 135 |

Answers are timed from the first arrival at either gate. Jitter lets a copy overtake its original, and that is the 3 ms that the kept design seems to lose. Our C held hedged copies too, which is why its answers are slow.
Six players on a stalling gate seldom meet a lost packet, so this table cannot tell one sending from two. From 200 to 300 ms away, 5 timely inputs were refused with no packet for a repeat, and none with it.

### On real processes

840 players with the lines of `peak.toml`, on three gates of one thread, which is a full house's load for a thread. The runs of each group were played **at the same time** on 16 cores, so that they shared their weather.
The builds were of the dev profile, and the computer was full of other work: every run was void, as the bots fell behind ([extracts](../benchmarks/runs/input-twins.json)). Trust the packets and the ratios, and no tail.

| Inputs a second | | Packets of a player: up, down | Gates' cores | Against before | Typical answer, ms |
|---|---|---|---|---|---|
| 30 | Before | 63, 53 | 0.951 | | 27.9 |
| | **Kept** | 86, 56 | 1.002 | **+5%** | 28.1 |
| | A | 93, 60 | 1.050 | +10% | 26.7 |
| 30 | Before | 64, 52 | 0.924 | | 27.5 |
| | B | 68, 54 | 0.906 | -2% | 27.9 |
| | C | 85, 55 | 0.950 | +3% | 27.9 |
| 10 | Before | 43, 40 | 0.799 | | 25.5 |
| | **Kept** | 61, 42 | 0.829 | **+4%** | 26.1 |
| | B | 46, 42 | 0.781 | -2% | 25.9 |

The log's cores did not differ. Gates so small have more fixed costs than a full house's, so we expect 5 to 8% there. That has not been measured by itself.

## Why this one

- **A** is the simplest, as it deletes the asking. It costs twice as much, and 7% of each player's bandwidth all the time, for 1.4 ms off a typical answer. A packet costs a gate about three times as much to send as to read.
  A first stall is too rare to reach the 99th percentile of answers, and the asking covers the later ones.
- **B** is free, and covers 199 in 200 of the inputs that a stall strikes. The guard is on the worst, and one long stall of one thread would still miss it more often than not.
- **C** spares the log a third of its submissions, and is unsound. That a gate has read past a moment does not show that the original reached it. The copy has started the input's clock and is then dropped, so two lost packets miss the guard with no stall at all:
  by arithmetic some hundreds of times in a full house. Its 45 ms also use up the time that a second packet needs. A sound C would have gates tell partners of each input, which is as much work as the log's answers are.

The kept design also replaces five rules of the client: the copy at the last chance, the copy while an answer is overdue, the 10 s of wariness with its estimate of the line's losses, the repeat after a copy to a silent partner, and the double copy of an input with no time to spare.
Without the last, 38 timely inputs were refused in `missed_seals`, and with it 40.

**Wrong guess.** From an older run we expected two packets for every input to cost 14% of the gates, and to put a full house under 700 players a core. But a partner only reads them, and seldom acknowledges them.

## With the other twins

These builds also have the twins for threads, leaders, owners and final ticks, so **none of this is the gain of this change alone.** Each scenario was played once, on a fresh seed, in the dev profile, with its files in memory, while the whole test suite ran on the same computer.

| | Verdict | Answers: p50, p99 | Input shows, p99 | Missing, at worst | Worst band accepted, % |
|---|---|---|---|---|---|
| `stalling-gates.toml` | **Pass** | 19, 35 | 49 | 42 | 99.99 |
| `noisy-neighbours.toml` | Void: bots waited up to 1.4 s | 20, 87 | 150 | 116 | 99.86 |
| `bad-hosts.toml` | Void: bots waited up to 2.4 s | 36, 86 | 123 | 88 | 99.70 |

In two full houses inputs were still missing for 175 and 122 ms at worst, which we did not trace. From 250 to 300 ms they accepted 99.93 and 99.94%, where two runs before had 99.84 and 99.86.

The first of them had 578 players a core, on slower processors. We looked at taking out the packet that only repeats an input. Only far players, and those who act less often than every tick, send it.
By arithmetic it is 2 to 3% of the gates in `peak.toml`, and without it one lost packet misses the guard. It stays.

## Far players

A full house accepted 99.82% of the timely inputs from 250 to 300 ms away, against 99.9. In every run that band loses 0.6 to 1.4% in the two seconds after `peak.toml` makes lines 150 ms longer.
Those players may not stamp ahead until they have proved that they are far, which takes 1.4 s. Meanwhile their inputs arrive on both sides of the window's end.

We expected copies that leave at once to mend that, as a copy used to be timed by the line's old length. **They do not.** `cargo run --example missed_seals 4 list`, among noisy neighbours:

| Timely inputs that were refused | From 200 to 250 ms, of 47,000 | From 250 to 300, of 45,000 | From 100 to 150 and then 150 more, of 63,000 | From 250 to 300 and then 150 more, of 58,000 |
|---|---|---|---|---|
| Before | 2 | 3 | 33 | 6 |
| Both gates at once | 0 | 3 | 32 | 3 |

All 32 came in the 1.3 s after the lines grew. Nearly all were in time at a gate that was stalled, and a few ms late at the other, by jitter. So there are two causes.

- **The rehearsal's own.** On a fleet a copy was relayed 1.5 ms late at the median, and timed as if it had been punctual. One that was due in a window's last moment had to be refused, and counted against the venue. That is mended. By arithmetic it was up to half of these refusals, and no run has shown how much.
- **An input that only a stalled gate has in time.** This is not mended. To accept the late copy would break P3, and to stamp ahead without proof would break the guard on near players.
  The one sound cure is a seal that waits, for up to some 25 ms, when it holds a copy that is only just late and the player's other gate has not been heard since the window closed. Among 40,000 some players are always at that edge, so it would be in the tail of finality all the time. It was not built.

## What is left

- Two lost packets in a row during a stall still miss the guard: by arithmetic once in about 140 long stalls of a thread.
- A first stall still holds up answers, until the partner covers a tick.
- [The scale model](../docs/scale-model.md) still has only far players copy.
- A client of af424dcd copies as it did, and is covered only once its gate asks it to hedge.
- A leader is sent each input twice, where it was 1.4 to 1.7 times. Only a shard that says it is backlogged ends the copies.
  We also had a partner drop copies as soon as it knew of a backlog, a round trip before its clients. At a shard that was given four times what it could do, six shows had 3.2 to 4.8 submissions for an input with that, and 3.3 to 5.5 without, so it was not kept.
  Those were mostly gates' resends. With [batches that go to every replica](a-twin-for-the-leader.md), four shows had 2.0.
