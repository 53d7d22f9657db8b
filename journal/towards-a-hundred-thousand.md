# Towards a hundred thousand

**The problem.** On 100 machines [83,604 got in, and most ticks were late](a-hundred-thousand.md). Such a run is too dear to try ideas on, so we built [a model](../docs/scale-model.md) and fitted it to two real runs.
It says that packets are the limit. From about 28,000 writes a second a sim nodes' machine falls behind. Lanes and gates then asked three nodes for everything, and the venue stayed behind.

Unless it says otherwise, every figure here is **modelled**: 90 ticks, one run of seed 1, in an unoptimised profile on a very busy computer. `--work-percent 55` brings a full house to the 15 cores that an optimised build takes in the model.
The stalls are the same in every run, but the work is timed anew. So medians differ by 1 or 2 ms from run to run, and a p99 by 10.

## The model

| Median tick, ms | Sealed | Stepped | Announced | Last gate | Late |
|---|---|---|---|---|---|
| 40,000, real (`h1`) | 316 | 322 | 326 | 333 | 0 |
| The model | 319 | 325 | 327 | 336 | 1 of 90 |
| 83,600, real (`f6`) | 342 | 369 | 387 | 405 | 61% |
| A first version of the model | 319 | 382 | 398 | 408 | 56% |

With a packet at 10 µs, `f6` is on time in the model, and at 14 it collapses. The 12 was chosen so.

| Option | |
|---|---|
| The simulator, with a large crowd | Its logic takes no time, and its players and oracle cost far more than the cluster. The model shares its disks, clock and stalls |
| A copy of the gate's rules for asking, to save indexing | The first version had one, which a change to the product would have left behind. The real indexer is now given scenes of one body, which stands for the checksum |
| Costs from counts, and no timing | It would repeat exactly, and miss any loop that grows too fast. The tests get that with `--work-percent 0` |

## Each change by itself

100,000 players on 70 gates, 10 shards, 15 log machines and 12 of sim nodes, as in `f6`. Each row has the changes above it.

| | Late | Last gate: median, p99 | With scenes | Writes a second | Retries | Busiest: log, sim, gate |
|---|---|---|---|---|---|---|
| Before | 85 of 90 | 678, 870 | 715, 904 | 545,000 | 29,000 | 80%, 85%, 23% |
| Directors name the gates | 87 | 587, 771 | 620, 804 | 528,000 | 30,000 | 75%, 93%, 22% |
| Ask one node | 0 | 364, 386 | 382, 412 | 541,000 | 5,900 | 79%, 69%, 22% |

A venue that is behind steps fewer ticks, which is why its writes are no more. At 40,000 both changes together save 4% of writes, and no time: 336 and 381 before, 337 and 386 after.

## Directors name the gates

Each gate told every node of the assignment that it wanted scenes, twice a second and at each reassignment. That was 4,000 writes a second at 40,000, and 54,000 at 100,000 once lanes were being replaced.
A director now adds the gates that it hears to the write that carries its announcements, which costs no packet. The list is not part of the announcement, as gates have no use for it.

- A gate may reach only one director, and directors take turns. So a node sends to whoever is in any of the last three lists. That needs no time-out.
- Gates used to dial the nodes. Now nodes dial gates, and one whose file lacks a new gate cannot. So a gate calls an owner that has been silent for a second.

## Ask one, who is known to have it

| Whom to ask for a late halo or scene | |
|---|---|
| All three, as before | The cliff |
| One understudy, then all | 12 of 70 late, in the first model. If that one is dead too, the answer comes 25 to 30 ms later than before |
| **One that has reported the lot, then the others one at a time** | Announcements name each lot's reporters, the quickest first, for 3 bytes each. A tick is final only with two, so there is always one besides the node that has failed to send |
| Only for ticks that are known to be final | Not built. It would end every needless request. But a node hears of each tick from one director, so with a zone cut off a third of the lanes would wait for ever |

A node that has left an asker waiting for 10 ms goes to the end of that asker's line for 3 s. That is for a cut between two parts, of which no director knows.

Is it later than asking all when two things fail? These are 1,800 players in 12 lots, with `--work-percent 0`, so both builds meet the very same stalls.

| The worst tick with its scenes, ms; retries a second | All three | One |
|---|---|---|
| A zone is lost | 345; 1,160 | 345; 370 |
| That, and a machine of sim nodes in another zone loses half its time | 438; 6,560 | 394; 1,770 |
| Another such pair | 356; 3,420 | 356; 1,010 |
| And another | 424; 2,850 | 424; 830 |

In the last, one tick was late in both builds. With a zone gone, a lot needs both of its other lanes, so a stall of either is the venue's. No way of asking helps there.
