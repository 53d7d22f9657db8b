# Relieving a gate

**The problem.** Directors moved lots off a slow sim node, but nothing moved players off a slow gate. On 100 machines whose processors differ by a factor
of two, some gates were overloaded through the peak of every full house but the first, while others had time to spare. Their players got half of their frames, and final state fell behind.

| Option | Why, or why not |
|---|---|
| Size every gate for the slowest machine | We do that too (60 gates in place of 40). It does nothing for a machine that turns slow. |
| A pressed gate sends players to "any other gate" | Needs no director. But when all are pressed, as on one full computer, they would trade players for ever, and pay a handshake for each. Not built. |
| **The leading director names a gate with room** (kept) | Gates already write to the directors five times a second, so this adds a few bytes and one reply. With no room anywhere, nobody moves. |

**What to measure.** A round's length shows that a gate is behind, but not how much room a sound one has, since rounds are paced. So the shell counts the time that the gate
slept of its own will. Sleeping longer than it asked for counts as work: that is what a stolen core looks like.

`weary-gate.toml` gives one of four gates a tenth of a core from 10 s to the end, at 30 s. On a machine of 8 cores, one run each:

| | Inputs refused, of 1.66 million | Age of final state, p99 | Most sent to a player in a second |
|---|---|---|---|
| No relief | 157,156 | 758 ms | 283 kbit |
| Relief, as first built | 48,236 | 349 ms | **352 kbit** |

**What we got wrong.** The old gate served a player until the new one had welcomed it, so for a round trip both sent frames, and the ceiling on traffic broke. Draining had the same flaw,
unseen, as no scenario of ours drained a busy gate for long. A client now hushes the old gate as it says hello to the new one.

**And gates did trade players.** On a computer that was short of cores, one `chaos` run asked 3,000 players to move 14,257 times, and its gates cost 59% more than in a calmer run, against 22% for
the sim nodes. An overloaded gate called itself fully busy for at least 2 s, shed half of its players, and then had room for those of the gate that their handshakes had overloaded. Now it gives twice
what it measures, and a gate that was pressed is sent nobody for a while. With 10 s for that, one run each on that busy computer: `gatecrash` 3,239 requests in place of 4,531, and `weary-gate` 677 in place of 1,639,
but with 110,000 inputs refused in place of 87,000. We took 5 s, and have not measured it.

**Relieving sooner did not help** (81c2d56, undone afterwards). With the threshold at 70%, a full house on a set of machines of which several were robbed of time asked 7,853 players to move, and still
had gates overloaded and a tick heard late. Each gate that takes players also takes in the scenes of the ground that they stand on, and the traffic between machines was 1,065 MB/s, against 873 in an earlier run with a third as many moves.
Our rig is unkind to relief: a moved player's bot stays on the slow machine, and its packets then cross the tunnels, where they bunch.

## The thresholds of relief

### Relief

Clients pick their first gate at random. A gate sends players elsewhere with `Move`, so every gate's `public` address must be one that all players can dial.
`quayside_sent_on_total` counts these moves.

| A gate that | Sends |
|---|---|
| Has well over the mean of the gates that are in time, or is 70% busy while most gates are not | Newcomers to the emptiest gate, before they join |
| Is among the fullest, while another that fell under half of its share has been steady for 20 s, as when a zone is back or a gate is new | A few players at a time, until that one has its share, which takes about a minute. If they do not arrive and stay, nobody is sent for a minute. A crowd of under 16 players a gate is left alone |
| Has had almost no rest for a second | As many players as leave it 70% busy, to gates that the leading director names. For a minute it is not filled beyond that. If no gate has room, nobody is moved |
| Is behind or slow, while its partners are not | Newcomers, and then its players, to those partners, which the directors choose among the gates that are not well over that mean. See below |

Wherever the directors have a choice, they name one of the gate's partners, as two gates that have players in common exchange heartbeats in every tick.


### A slow gate

Each thread measures its *lag*: how long after the directors' announcement it has a final tick in hand, beyond 15 ms. That takes in a stall of any thread on the way, a slow network and a missing scene,
and none of the venue's own delays. A tick counts as 60 ms at least if the thread lacks some lot's provisional state, or has time to send only stale ticks.

Gates tell their partners their lag. What a thread has beyond a bar, which is 2 ms and two and a half times its partners' median, but at most 62 ms over that median, adds up to a debt. So nobody moves when all are as slow.

| A thread is | After about | Then |
|---|---|---|
| **Behind** | 1 s at a lag of 10 ms | It sends newcomers to its partners before they join, and its gate is sent nobody |
| **Slow** | 4 s at 10 ms, and 0.5 s at 60 ms or more | Its gate is nobody's partner, unless that would leave under a third of the gates. It gives up players only for ticks that lag by over 33 ms, and all once that excess adds up to 0.4 s, but over 0.7 s at least. So short stalls move nobody who is in. It stops when its lag falls, or when no gate is under 60% busy |
| **Failed** | 0.5 s in which every tick lagged by 60 ms | It sends all of its players at once, whether or not its partners have room |

Shedding stops once the other gates have taken as many players as a third of all gates had. A gate beyond that share that is 30% busy is *full*, and not even one that has failed sends it anybody.

`status` and `quayside_slow` show a slow gate. Its spectators dial any other.
A gate needs no director for this, unless its partners are full. It goes on measuring with no players, and takes newcomers again after 15 s without lag. An idle machine may only seem well, so for another minute it is not refilled, and is a partner only if over half of the gates have been slow too.


### Home shards

With 18 gates or more, each has *home shards*: a player who joins there gets a body of one of those. So a gate sends its batches to a shard or two, and not to all.
There is nothing to set. Each gate works its own out from the cluster's file as it starts.

| Gates | Shards | Each gate's home shards | Gates with the same |
|---|---|---|---|
| 17 | 2 | both | 17 |
| 36 | 4 | 1 | 9 |
| 64 | 10 | 2 | 12 or 13 |
| 60 | 7 | all | 60 |

- The shards are divided into as many equal sets as leaves nine gates to each. So a prime number of shards is divided only with nine gates for each.
- Each set has gates in every zone. A gate's partners have its home shards if four such are fit, and players are moved to partners first.
- Any gate serves any body, and nobody is moved or kept for the sake of shards. A player who comes to another gate only costs it more batches.
- Bodies' numbers then have gaps, as a number that suits none of a tick's joiners is skipped.
- If players come to only some of the gates, shards with 5,000 bodies and a quarter over their share are given no more on that account.
