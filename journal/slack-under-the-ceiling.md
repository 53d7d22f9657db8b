# Slack under the ceiling

## The problem

On shared machines the better runs of a full house missed three guards of the far crowd.

| Guard | Read | Run |
|---|---|---|
| Traffic in any second, 300 kbit | 311.9; 300.7 | [m2](../benchmarks/runs/shared-machines/m2-peak-08a0e10c.json); [p2](../benchmarks/runs/shared-machines/p2-peak-996cc47c.json) |
| Age of the tick that is drawn, 2,500 ms | 2,528 | m2 |
| Error in the worst frame, 75 cm | 337.5 | m2, while its bots stood still for 1.5 s |

## Traffic

Only those who fetch the crowd or catch up on it are sent all that fits. Their pace had two holes.

- [A bunch](a-path-that-bunches.md) that the player had told of lowered the pace by just enough, so the margin of 23 ms was gone whenever a bunch was over about 50 ms.
- That sum left out the deeper bucket of a thread that stalls. With a bunch of 100 ms that grows by 50, a test of the bucket alone let 324 kbit through.

Now one sum gives the pace: the budget less the bucket's whole depth, over a second and the bunch. For a player with a partner the bunch counts as 75 ms more than they have told of. The fixed margin is gone.

These are two real gates, and six players from 15 to 300 ms away who fetch a crowd of 20,000 again and again. The figures are the fullest second as it arrived.

| Threads stall for up to | Paths stand still for | Before | Now |
|---|---|---|---|
| 200 ms | | 282 | 273 |
| | 100 ms | 295 | 277 |
| | 200 ms | **308** | **289** |
| | 300 ms | 297 | 282 |
| 200 ms | 100 ms | 282 | 265 |
| 200 ms | 200 ms | 287 | 262 |
| 100 ms | 200 ms | 288 | 277 |

We had expected a stalled thread to pass the ceiling. It never did, before or now: it sends nothing meanwhile. Paths do.

**The price is half a second of each join.** The benchmark's players have no partner, so we forced the margin on them.

| Untold bunch | Pace, kbit/s | A full house is whole after, median and worst, s: `show`; `peak` | With 100,000, from 30 to 60 ms away; 150; 300 |
|---|---|---|---|
| No partner | 281 | 5.5, 7.3; 5.9, 8.1 | |
| 33 ms, which is about the old margin | 275 | 5.7, 7.9; 6.3, 8.3 | 9.5 to 11.5; 13; 13.5 and over 15 |
| **75 ms** | **264** | **6.1, 8.7; 6.9, 8.9** | 10 to 12.5; 14; over 15 |
| 200 ms, by arithmetic | 237 | about 8 at the median | |

So the target of 6 s is missed at the peak, for a guard that is never waived. With 100,000, on a line that loses 2% in bursts, players 300 ms away were shown 98.6 and 99.9% from 15 s on, where they had 99.5 and 99.9.

**A reading of 300.7 need not be a miss.** The bots' histogram rounds up, and one bucket holds all from 299.2 to 300.7. A later run read 300.7 while no bot logged a second of over 300, which they count exactly. The check was left as it is.

## The age of what is drawn

The worst ages were at 50 and 51 s, just when 150 ms of lag ended, so no stall was to blame. A client drew the crowd later than 2.45 s if its round trip was over 720 ms, as the promise allows for a long path. But that allowance ends when the path is short again, and no client can know of that for 300 ms.

The extra never had a lost piece come in time from so far. It is gone: the limit is 2.45 s, unless even a piece that is not lost needs more, which is from 850 ms away. A player 450 ms away now guesses at a lost slice for about 100 ms longer.

## The worst frame

A thread that stalls for 200 ms in each second spoils no frame of a crowd as lively as a full house, from up to 150 ms away. That is now a test, and nothing was changed for it. A stall of 1.5 s is longer than anything that a client holds in hand.

## Low budgets, dealt anew

Shorter headers dealt the simulator's shows anew, and two of its tests at 100 kbit met faults that are rare.

- **One drain of 270 shows passed the budget, with 100.6 kbit.** In one second the old gate spent a backup's whole bucket, and then the next partner sent two welcomes from its own. As a move ends, what the player can do without now makes room for that bucket. The fullest second of the 270 is then 99.5.
- **One show of 24 with a cut had three late cues.** Both gates sent every final tick for 4 s, and the same cues too, beside ten pongs a second. That is [bug 148](bugs/bug-148-two-sound-gates-on-a-thin-line.md), whose late cues were thus only rare.
  The trace also had up to ten packets a second that only named a partner whom the player knew of, and could not dial yet. A name is now repeated only to one who lacks it. None of the 24 shows then has a late cue, or passes the budget, which three had, by up to 10%.
  Nothing bounds what two gates send in a cut, so both may only have become rarer.
