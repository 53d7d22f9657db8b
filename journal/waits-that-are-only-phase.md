# Waits that are only phase

## The problem

At [a full house on shared machines](a-full-house-on-shared-machines.md) an acknowledgement took 64 ms at p99, against the guard's 50, and an input showed after 126, against 100.
Own bodies were shown in 98.1% of ticks, against 99. Few of those milliseconds are work.

## The roofline

A hop between those machines takes about 2 ms and a sync 1. In ms, for an input that has just missed everything:

| An answer | Floor | We took |
|---|---|---|
| Until a frontend looks, and its batch leaves | 0 | Up to 8.3, and 1.5 |
| To the leader, and into an entry | 2 | 2.5, or 10.8 if it misses the entry |
| Commit: two hops and a sync | 5 | 5 |
| [Its mark](who-keeps-a-mark.md): the same again | 5 | 5 |
| To the gate | 2 | 2 |
| Until the frontend looks | 0 | Up to 8.3 |
| Until a frame takes it | 0 | Until 38 after its arrival, if one is expected by then |
| **With no stall** | **14** | **41** |

About ten threads handle it one after another. If each loses 9% of its time in stalls of 1 to 15 ms, they add about 22 at p99.

| An input shows | Floor | We took |
|---|---|---|
| Until the next frame's inputs are cut off | 33 | 33 |
| From there to the owner | 4 | 13: an entry, its commit, a timer that had to allow for that, and a pull |
| The slowest lot's pass and scene, its hop, and the index | 12 | 12, and about 12 of stalls, as one lot in eight always has one |
| Until the round starts | 0 | Up to 22, for a final tick that was expected |
| The round | 6 | 6 |
| **With those stalls** | **67** | **98** |

From the announcement to the last player the floor is a hop, an index and a round, or 10 ms. The 58 that were measured are one more tick: of 144 threads, one always misses the round that the others make.
Only a second packet for that thread's players could save it, and the deadline does not need that before 422 ms.

## What was tried

1. **A preview has the inputs that the leader has not yet committed,** and is asked of the leader as the frame starts. Provisional state is a guess anyway. If the leader falls, such an input may be shown for a few ticks and then refused.
   A preview is a message of its own, which no final lane can read.
2. **A round waits for a final tick only until 25 ms into its tick.** It otherwise waits whenever one is expected within half a tick, which on these machines is always. **This one was taken out again.**
3. **A frontend is woken for answers that are late,** and for no others. Waking it for all would cost 480 wakes a second with four shards, or by arithmetic 7% of a thread.
4. **An answer waits for a frame until 32 ms, and not 37.**

## Each by itself

`ten-thousand.toml` cut to 4,000 players and 16 s, on a quiet computer of 32 cores, built without link-time optimisation. In *weather* they send 30 inputs a second, through six gates of two threads to four shards and eight lots.
A hop takes 2 ms, and every thread loses 9% of its time in stalls of 1 to 15 ms. The ranges are of three runs, old and new builds in turn. No tick was late.

| In weather, ms | Input shows: p50, p99 | Provisional age, p99 | Own body, % | Acknowledgement: p50, p99 | Final age: p50, p99 | Last player: p50, worst |
|---|---|---|---|---|---|---|
| Before | 62-64, 106-109 | 62-68 | 98.6-98.9 | 35-36, 58 | 344-346, 378-389 | 355-357, 392-444 |
| 1 | 58-60, 95-100 | 60-61 | 99.8-100 | 35-37, 56-58 | 347-349, 389-390 | 368-373, 404-410 |
| 1, 2 and 3 | 51-52, **87-88** | 52-53 | 99.8-99.9 | 32-34, 54-56 | 363, 386-387 | 373-375, 401-407 |
| And answers wait until 29 | 52, 88 | 52-54 | 99.9-100 | 31-32, 54-56 | 362-363, 384-387 | 374-375, 404-417 |
| No round waits at all, and answers until 33 | 49-51, 86-89 | 50-54 | 99.8-100 | 30-32, 52-54 | 360-362, 382-387 | 372-374, 396-407 |

The second and third were measured together, but concern different columns. **The second costs the median final tick 17 ms,** and its tail little. But a final tick may then wait for 31 ms, where a test holds it to 17, and limits are not eased.
So what stands is the row "1" for frames, and the last two rows for answers. That combination was not played. To have both, a preview would have to be timed so that its view is ready just as the final one is.

With no weather an input shows after 55 to 58 ms at p99, as before. Acknowledgements took 40, and 32 to 33 when they waited until 29. Gates' cores differed by less than two runs of one build do.
By arithmetic each millisecond less of that wait is 0.3 more packets a second for a player who sends ten inputs, or 0.4% of a gate.

## Two more, which were not timed

- **A provisional tick that was missed goes with the next,** in the same packet. A thread that stalled through a round, or a lot that was over 50 ms late, used to cost its players that tick.
  A late lot's view was drawn again after 8 ms, for the players whose frames had not gone yet, and by then nearly all had. It is now drawn again just before the next view, and only if that would pass over it.
- **A gate's threads report whom they have heard at the same moment,** and without waking the backend. At a full house those were 6,400 messages a second, each in a packet of its own. With four threads a gate, a quarter as many packets are needed.

## What is left

**An input shows at the very edge of its guard in this weather,** for the round's wait.

**Acknowledgements still miss their guard in this weather, by about 4 ms.** The wait for a frame is not why: of a thread's answers in one tick, the slowest reaches it after 45 ms at the median.

| Not built | By arithmetic |
|---|---|
| Batches leave 4 ms before their entry, and not 2.5 | Nothing at p99. The tail is of batches that a stall has delayed, and those miss any entry |
| Eight entries a tick | 6 ms, for twice the messages between gates and shards, and 60% more of the log's time |
| A late thread's inputs leave at once | Nothing, as they then wait for the same entry |
| Answers wait for no mark | 8 to 10 ms. A shard whose disks all went back could then lose answered inputs unnoticed |

An input is missing from provisional state for up to 38 ms and its gate's stall. So a stall of over about 60 ms misses that guard, whatever is done here.

The report's `frames_ms` has these stages for any run.
