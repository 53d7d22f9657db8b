# What the log costs

## The problem

In `ten-thousand.toml` the log took 1.7 cores for 100,000 inputs a second. Deciding and applying 1.5 million takes one core, so the inputs themselves should cost 0.07 at the leader, and about half as much at each follower.

The guess was a slow write path. A profile was flat: 43% in the kernel, and no function of ours above 4%. The cost is by the *event*. In a virtual machine a wake with its messages takes about 100 µs, as the caches are cold by then, and a sync takes 250 to 400.
One entry takes six syncs, three of them for its mark, and about 14 wakes. That is 3.5 ms, and 0.4 cores for a shard that writes 120 a second, however empty they are.

**Roofline,** with four entries a tick and both syncs: that 0.4, the control group's own 30 entries (0.06), and 0.15 for the inputs. That is 0.6 cores. The rest is gates' batches, which wake the leader 250 times a second each, and pulls.

## Each by itself

Real processes on six cores: 2,000 players, 60,000 inputs a second, five gates. One run each, so differences under 0.05 are noise. The first run was void, as its bots fell behind.

| | Shards' cores | Control's | All |
|---|---|---|---|
| Two shards | 0.89 | 0.36 | 1.25 |
| **One shard** | 0.54 | 0.27 | 0.81 |
| And appends stand for heartbeats, and only a seal's commit is broadcast | 0.51 | 0.28 | 0.79 |
| And marks go straight to slots | 0.54 | 0.29 | 0.83 |

So the number of shards is nearly all of it, and `init` now gives one 10,000 players. At 30 inputs a second each, its leader is then a little over half busy. More would leave nothing for a machine that loses time.

Dropping six of an entry's ten Raft messages saves little time, as most of them shared a wake. It is kept because messages between machines are dear on cheap networks.
A slot's sync is cheaper than the log's (235 µs against 340, by the threads' own times), but that did not show in the total. It is kept for slow disks.

These are by arithmetic, and were not measured by themselves:

- **An entry holds 4,096 inputs, not 2,048.** A shard of 8,000 at the peak filled one every 8 ms, so it wrote extra ones, out of step with its seal.
- **Repeated answers wait for the next commit,** 8 ms at most, and share its message. A full house had 40,000 messages of answers a second, where its entries explain 14,400.
- **Reports of who was heard are stored inline, and quotas are prefetched.** Those were 8% of the profile, nearly all of it waiting for memory.

**A gate sends an input again after twice the usual answer,** and not after 50 ms, which at a full house was the median. On the simulator's slow disks that saves 0.6 resends for each input.

Not built: three entries a tick would save 0.1 cores for each shard, and two 0.2, but they add 1.4 and 4 ms to the mean answer. Asking two keepers and not three would save 0.06, and let one stalled keeper delay answers.

**With all of it,** `ten-thousand.toml --nodes 16 --players-per-connection 200` ran twice on twelve cores of a busy computer, under a profiler, and passed. The log took 0.95 and 0.91 cores: 0.29 for the leader in the second, 0.16 for each follower,
and 0.30 for the control group. The second had the prefetching, and three gates in place of five. That is one and a half times the roofline. It was not run in turn with the old build, or with a connection for each player.
At a full house on 38 shared machines, before the last two changes, the log took 6.0 cores where it had taken 7.5. Lanes' pulls had become cheaper too.

## Hops in series

From a seal to a lane there were five: to the followers, between them, to the keepers, back, and to the lane. Under load on shared machines a hop took up to 10 ms.
The leader's sync begins a hop before its followers', and it now tells them when that has ended. A follower that has synced too then knows of a majority at once, which leaves four.

The rule is the one that followers already used. The model's leader now acknowledges too, in every test of it. Its usual tests pass, and of the sixteen with wider bounds, three were run to their end and pass. A leader that does so before its sync is found to lose an entry.

From the example `slow_disks`, with 2 ms for a hop and syncs of 5 to 30 ms, in virtual time. Four shows each: the median and the worst tick, in ms.

| | One shard | Four shards |
|---|---|---|
| Before | 355, 383 | 362, 387 |
| The usual sync is a mean of 16, and not of a quarter of a second | 355, 383 | 362, 387 |
| And a mark goes to a slot at once, not 5 ms after the last write began | 353, 377 | 361, 379 |
| And the leader acknowledges | 353, 375 | 360, 377 |

The first change gained nothing in these shows. By arithmetic, three periods in a hundred had a mean so low that the shard wrote a second entry, behind which a seal could queue.

On real processes `slow-disks.toml` then ran twice, on a busy computer. The first run was void, as its bots fell behind: two ticks took over 400 ms, 411 at worst, and a third reached a player late.
The second had no late tick, a median of 354 ms and a worst of 390, with the doors open. Acknowledgements took 97 ms at p99, and inputs 130 to show.

## Why slow disks still miss two guards

With syncs drawn evenly from 5 to 30 ms, the second quickest of three has a mean of 17.5 ms and a deviation of 5.6. An acknowledgement has six hops of 2 ms.

| | Acknowledgement, p99, ms |
|---|---|
| Now: one entry a tick, so up to 33 ms of waiting for it, and two syncs | 85 as it leaves the log, and about 100 at a player |
| Syncs in parallel, with no wait for any entry: 12 + 35 + 2.33 × 7.9 | 65 |
| That, and the two syncs side by side: 8 + 29 | 37, and about 45 with a gate's and a shard's batching |

So the guard of 50 ms is out of reach while the mark's sync follows the entry's. It is not out of reach by physics, but needs both of these, and neither is built:

- **Several writes of the log under way.** A start tells a torn write from corruption by knowing that each write was synced before the next began. The files would need a new format.
- **A mark that is saved before the commit.** It must then hold the entry itself, or a power cut would look like a loss. Keepers would store all inputs, and a group would need a new way to recover from them.

An input shows after about 130 ms, against 100, for the same two syncs. Lanes would have to be sent entries that are only proposed, and keep those apart from final ones. That would not make the scenario pass, so it was left.

## Turns that grew with the crowd

None of these was timed by itself.

| Was, on the thread that seals | Is |
|---|---|
| Tickets were checked there, 50 µs each | A worker checks 64 at a time. A verdict by keys that have since changed, or for an earlier term, is dropped |
| A search read every name | [The shadow](a-shadow-for-snapshots.md) answers, once it has the entry that the call waited for |
| All seats were swept at once | They are in 256 tables, which are swept in turn |
| Each pull was compared with all that waited, and had the control group look at all of them | They are indexed by asker, and looked at only if the new one can be answered |
| An update was encoded for every asker in one turn | A turn answers 64 at most, and fewer if the tick has many handoffs or joins |

The register still goes to an archive as one message. Only one replica sends it at a time, and a mark needs only the other two.
