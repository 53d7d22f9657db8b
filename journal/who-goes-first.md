# Who goes first when cores are short

On one computer the log, the lanes, the gates and the bots share cores. Our first guess was that a tick waits only for
the log, the directors and the final lanes, so gates were given a niceness of 7, with the provisional lanes.

That was wrong on its face: a tick is final when gates have heard of it, and an input must get through a gate before its
seal. In a rehearsal of chaos.toml, three of the five worst episodes were ticks that had been announced in time and
waited for a gate, by up to 140 ms.

We ran 20 s of club.toml on four cores, with three seeds, alternating. Other work held the computer at a load of about 50
and shared those cores, most runs were void because the bots fell behind, and the bots were at niceness 0 throughout.
Finality at p99, in ms:

| Niceness of gates, provisional lanes | Seed 101 | 102 | 103 |
|---|---|---|---|
| 0, 0 | 359 | 346 | 348 |
| 7, 7 | 361 | 407 | 437 |
| 0, 7 | 339 | 357 | 372 |
| 3, 10 | 343 | 418 | 382 |

All that this noise supports is that 7 is too much for a gate. Gates and bots are now at 3, and what can be put off is at 8.
That is a judgement, not a result: at full house gates and bots are most of the load, and the log should get in ahead of
them. It wants measuring again on a quiet computer at full house, against gates at 0. The steps are in `Precedence`.

Provisional lanes have since joined the gates at 3. On a quiet computer with 15% of its time stolen, a full house was declared overloaded after
9 and 10 s, while players were still joining and a fifth of the cores were idle. A frame waits for the pass, then the gate, then the bots, so there is no
sense in the first of them giving way to the other two. That is again a judgement: it went in with other changes, and was not measured alone.

On many machines, bots now run at 10, below their gate: see [the third attempt](a-full-house.md#the-third-attempt).

## Real-time priority

At [a full house on shared machines](a-full-house-on-shared-machines.md#the-fourteenth-question) every run had a round that ended after 200 ms or more. We guessed at page faults, and at the host holding one core for that long.
Both were wrong. A thread of real-time priority on each core never waited over 65 ms, while a frontend stood still for 212 ms, of which 197 in the guest's own run queue. When a host takes some of a machine's cores,
the guest piles its threads onto the others, and a frontend at niceness 3 then takes its turn among a hundred of the tunnel's.

So gates' threads were given `SCHED_RR` by hand, for the second of two runs on one set. In both, three or four of the ten gates' machines lost a fifth of their time or more.

| | Niceness | Real time |
|---|---|---|
| A gate's frontends wait in the run queue, cores | 0.238 | 0.011 |
| The tunnel's main thread; the bots | 0.08; 0.43 | 0.17; 0.56 |
| The slowest round ends, ms | 559 | 83 |
| A tick is with the last player: p99, worst | 575, 791 | 410, 434 |
| Acknowledgement: p99, p99.9 | 66, 192 | 50, 76 |
| An input is missing, at worst | 238 | 110 |

That is one pair, and the hosts' worst seconds differ from run to run, so only the first two rows are sure.

**Giving it to every part failed.** On [a set whose machines were full](a-full-house-on-shared-machines.md#the-fifteenth-question), sim nodes kept the tunnel from its cores: its threads waited 2.9 cores' worth against 1.2, and the median tick was stepped at 631 ms against 331.
So `real_time` is for gates alone, and is off unless asked for. Even a gate, once overloaded, starves its tunnel and the bots beside it.
