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
| Home shards | 0 | 358, 379 | 376, 408 | 408,000 | 5,600 | 51%, 68%, 13% |
| An understudy shows what its owner has not reported | 0 | 358, 380 | 364, 391 | 408,000 | 4,100 | 53%, 73%, 13% |

A venue that is behind steps fewer ticks, which is why its writes are no more. The same at 40,000, on the machines of `h1`:

| | Late | Last gate: median, p99 | With scenes | Writes a second | Retries | Writes of the busiest: log, sim, gate |
|---|---|---|---|---|---|---|
| Before | 1 of 90 | 336, 381 | 345, 390 | 138,000 | 1,370 | 13,900, 8,600, 5,000 |
| Directors name the gates, and ask one node | 0 | 337, 386 | 345, 391 | 132,000 | 470 | 14,100, 8,000, 4,800 |
| Home shards | 0 | 337, 373 | 345, 379 | 107,000 | 470 | 8,000, 8,000, 3,100 |
| An understudy shows what its owner has not reported | 0 | 337, 367 | 339, 367 | 107,000 | 310 | 8,400, 8,000, 3,000 |

**The aim of a median of 330 ms at the last gate is missed.** Nothing here moves it at 40,000: see [below](#from-the-seal-to-every-gate).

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

## Home shards

A gate wrote to every shard 140 times a second, and was answered as often. Now a gate's players share a shard or two. The difficulty is that a body's shard follows from its id, and ids only go up.

| How a player gets a body of their gate's shards | |
|---|---|
| Deal each tick's ids to suit its joiners, and send the rest to another gate | A prototype moved 22% of 1,500 players. Each move costs a handshake and some frames, and with a trickle of joins nearly all would move |
| Let joiners wait for an id that suits | Not built. In a trickle they would wait for somebody at another gate |
| **Skip the ids that suit nobody** | Nobody waits or moves. By arithmetic a rush skips a fifth, and a trickle with five sets two in three |

A shard keeps its closed bodies as runs, and each skipped id would have parted two runs for ever. So the control leader has them closed, like bodies that have left. We found that by reading, and not by a test.

| Who says which shards a gate has | |
|---|---|
| A figure in the layout | All parts must agree on that, so adding a gate would take a switch |
| The leading director, from the gates that it hears | It would change whenever a gate fails, and every player would then be in the wrong place |
| **Each gate, from its file as it starts** | It tells the control leader and the directors. Nobody need agree, as a wrong answer costs only packets |

**The gain depends on players staying among the gates of their shards.** One player who has come from elsewhere sets up to 30 batches a second going to another shard, so by arithmetic a few in a hundred undo most of it.
They come from a home whose gates are slow or dead, from a fresh dial, and from a change in the number of shards. Nobody is sent back. The model has `--strays-per-mille`, which we have not run, and no real process has had home shards yet.

`Heard` still goes to every shard, as a gate does not know whose shard a standby's body is of. That is 31,000 writes a second at 100,000, and the next product to end.

## From the seal to every gate

These are 4,200 players in a full house's 14 lots, on its machines, with `--work-percent 0` for 240 ticks. So each row meets the very same stalls, and has only its own change.

| Median and p99, ms | Stepped | Last gate | With scenes | Writes | |
|---|---|---|---|---|---|
| As it was | 318.9, 333 | 328.7, 346 | 334.2, 361 | 103,500 | |
| A lot's third lane pulls from the leaders | 320.1, 334 | 329.2, 354 | 334.8, 363 | 104,000 | Worse |
| It pulls from both followers | 318.8, 329 | 328.5, 346 | 334.2, 359 | 106,900 | Not worth the packets |
| Lanes ask the second follower sooner | 318.8, 329 | 328.4, 346 | 334.0, 358 | 104,200 | Within the noise of other changes |
| **An understudy shows what its owner has not reported** | 319.1, 329 | 328.9, 347 | 330.2, 348 | 104,900 | Kept |

**A wrong guess.** Two of a lot's three lanes pull from the same follower, so we expected that each tick waits for the slowest follower of all. But lanes already leave a follower that is slow, and the second to fourth rows gain nothing.

Final scenes did wait for the slowest of all owners, for up to 15 ms and a round trip. A director knows at once whose owner has not reported, and tells an understudy. That is one message in place of one from each gate, and a hop less. It costs 3.5% more scenes at 40,000, and 1.5% at 100,000.

The 8 ms from the announcement to the last gate are the longest of 36 machines' stalls. No part of the cluster is waited for there but the gate itself, so only moving its players, or fewer packets on its machine, can shorten them.

### One write for both scenes

Scenes are a third of all writes, and an owner sends two in each tick. It could hold one for the other. At 40,000:

| An owner holds | Writes of scenes | The busiest sim machine's writes | With scenes: median, p99 |
|---|---|---|---|
| Nothing | 31,000 | 8,000 | 339, 367 |
| A final scene, for up to 10 ms | 24,400 | 7,000 | 348, 381 |
| That, and a provisional one for up to 8 | 18,800 | 6,200 | 348, 372 |

It costs 9 ms, so it was not kept. It may pay where sim machines are short of packets, and cannot be added.

## The feed and the broadcast

Each steps the whole venue, and did so on one thread: 55 ms a tick at 250,000.

| Option | |
|---|---|
| Cut the crowd into pieces, as `replay --pieces` does | 69 ms with five, as the cut is serial |
| Step each second from its own checkpoint | Not built. Only one checkpoint in ten is stored, a clip's code depends on the clips before it, and it adds a second's delay |
| **Strips, each of which finds its own bodies** | Their edges come from a sample of 1,024. One change to the replayer serves both, and adds no delay |

**It has not been timed on a quiet computer,** so we do not know that it keeps up. `cargo run --release -p quayside-archive --example strips -- 250000 1 4 10` does that.
Unoptimised, and beside five times as many threads as there were cores, a tick of 250,000 took 415 ms on one thread, 329 on four and 224 on ten, and one of 100,000 took 110 and 96 on four. The digests were the same.

## A layout for a real run

    quayside fleet plan scenarios/hundred-thousand.toml --hosts ... --nodes 400 --shards 10 --first-only-checks \
        --log-machines 18 --gate-machines 60 --gate-threads 3 --witness-machines 1 --out plan

That leaves 20 of 100 machines to sim nodes, and gives five sets of twelve gates and two shards. On the layout of `f6`, the busiest machines of the log and of sim nodes had 23,000 and 31,000 writes a second, against a limit of about 22,000.
By arithmetic this one has 19,000 and 18,000. It has not been run in the model.

The tables above are from before lots were sized by their time, and before owners asked leaders for previews. A later real run found that a packet costs a gate's machine about four times what the model has.
