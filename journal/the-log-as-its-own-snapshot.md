# The log as its own snapshot

## The problem

A shard must repeat any answer for a minute (P2), and keep inputs until they are archived, however long that takes.
At the peak one of four shards answers 300,000 inputs a second: 20 million answers to remember. The usual Raft design
logs requests, lets every replica decide as it applies them, and now and then writes all its state as a snapshot. That
snapshot would be tens of megabytes, written behind the same disk as the seals, and sent whole to a wiped replica.
With the archive away it would also have to hold inputs that do not fit in memory.

## Options

These three were weighed on paper, and only the last was built.

1. **Snapshots of everything**, from copy-on-write pages, on another thread. It needs a second way to the disk, a
   transfer in chunks with its own flow control, and a third store for old inputs.
2. **Immutable pages**, each written once, with a small snapshot that lists them. Less writing, and the same extra parts.
3. **The leader decides, and the entry holds the verdict.** An entry then means the same without its predecessors, so
   the last 70 s of the log *are* the answers. The snapshot shrinks to each body's highest number. A wiped replica
   is filled by Raft's ordinary appends, and an old pull is answered by reading entries.

The control group does the same: its entries hold finished orders. Its leader keeps one entry in flight, so it
always decides from applied state and needs no second, speculative copy of it.

## What it costs

A start replays the log. With 70 s at about 275,000 inputs a second on disk (225 to 255 MB), twelve replicas that
started together on one computer, at a load of 90 on 32 cores, each took 2.8 to 4.1 s. **So after a power cut at the
very peak we miss the aim of 2 s.** With 3,000 players a shard had a leader 250 ms after it started. If this
matters, the cure is a local copy of the ledgers that only speeds up a start, and that nothing else depends on.

Most of a replay is in writing each answer to its page. We guessed at misses in the address cache, and kept each body's
newest page inside its account (e07e9ed). Replaying about 7 million inputs took 1.1 to 1.6 s against 1.2 to 1.7 s, alternated, on
a busy computer. That is no gain that we can show, so it went again. A later profile of one replica, which took 2.7 s over 20 million
inputs, had about 40% of its time in the prefetches of accounts and pages. So it waits for memory, and only that local copy would help much.

In the same run of 95 s a shard's replica held 163 to 189 MB of memory at most.

## Players choose their numbers

A window of numbers for each player does not work: a jump ahead either pushes young answers out, or must be refused,
and that refusal must itself be remembered. We also tried, on paper, one range of "refused as too far ahead" for each
body. It gives a wrong answer once the range has grown over an accepted number that is then forgotten. So answers
are kept in sparse pages, and a player whose 256 pages are full gets no answer until one is free. That harms only them.

"Too old to tell" must be stable too, or a number that one leader would not judge is accepted by the next. So
forgetting happens at fixed entries of the log, not by each replica's clock.

## Serving a hundred lanes

Each lane asks each shard for the new inputs of about 625 of its 10,000 bodies, a twentieth of them new to the lane.
We built two ways, and ran them on alternate ticks, with fresh seeds, on a busy computer. Medians, for one replica's 33 lanes:

| Inputs in a tick | Each input points to its body's last | Mark the bodies in a table, and scan |
|---|---|---|
| 3,300 | 0.6 ms | 1.2 ms |
| 10,000 | 1.0 ms | 5.5 ms |
| 10,000, and one player stamps a second ahead | 2.5 ms | 25.8 ms |

We had guessed that they would be level. But a body that is new to a lane needs every open tick, so the scan reads
ten ticks and not one, and a single player can make that forty. The scan and the trial are in 2f575c3. There, applying
a tick of 10,000 inputs took 1.5 ms, and deciding and answering them 1.7 ms more on the leader.

## What went wrong

- **A pull that was repeated went to the back of the queue.** Once a replica was slower than its askers' patience it got to
  few of them. On a starved computer lanes stayed 7 s behind. With a repeat keeping its place, and stand-ins that back
  off as real lanes do, it was 0.8 s: we did not separate the two.
- **Every waiting pull was answered in one wake,** with no heartbeat meanwhile. A wake now answers about 8,000 inputs.
- **Forgetting** looked at every page of every body, in the entry of a seal, on all replicas at once. It now takes pages
  off the front, in the entry after. It still adds about 3 ms to one tick in 150, away from the seal.

## Every answer, in the order of the checks

A shard's leader answers an input by the first row that fits. It tells the gate once a majority have synced the answer (P1), and a disk outside the group has noted that.

| The input | Its answer |
|---|---|
| has a number that belongs to another session of its body | none |
| has a number that was answered in the last 65 to 70 s | that answer, whatever it now contains |
| has a number no higher than one answered before that | too old to tell |
| is new, and beyond the 120 a second, or 600 at once, that its gate may send for one body: twice what a gate lets through | none until it is sent again |
| is of a body that has been closed, or of a session that has been replaced | refused: absent |
| is late by its gate, and for a tick that is still open | none until that tick is sealed, or its window has been closed for half a second: another gate may hold a copy that was in time |
| has an objection from its gate, which knows when it arrived and when its body joined | refused for that reason |
| is for a tick that the control group has not sealed, while that group is 200 ms overdue | none until it goes on, as it may restart the schedule. Refused as early if the tick is over 56 ahead, or the schedule has lasted under 30 ticks |
| was judged by its gate under an earlier schedule | refused: early |
| is for a sealed tick | refused: late |
| is for a tick more than 4 s beyond the last seal | refused: early |
| moves its body, and is for a tick more than 56 beyond the control group's last seal | refused: early |
| is none of these | accepted, at the tick that it was stamped with |

The memory for one body's answers is bounded. A player who scatters their input numbers can fill theirs, and then waits for answers until old ones expire. Nobody else notices.

Inputs that were accepted before the control group was overdue may be for ticks that a restart of the schedule then puts in the future. They are applied, but the intent of the
highest number holds.
