# What the bots record

A full house sends about 200 million inputs in 300 s, and receives some 37 million final views a second. Bots on 100 machines have to
be checked together, and moving gigabytes is ruled out. A sample would be cheap, but the promises are about every input and every view.

## Inputs

| Option | Size for a full house | |
|---|---|---|
| List every input and answer | Gigabytes: a club's 516,000 inputs, listed, make a record of 6.2 MB | Kept for runs of up to two million inputs, as it lets the check name the very input |
| Sample | Small | Misses one lost input in 200 million, which is the kind of bug that we fear |
| **Sums of hashes of accepted inputs, by tick and by body** | 16 bytes for each tick and each body | A wrong input shows as one tick and one body that do not add up |

Sums need a rule for inputs whose answer never came, since the log may or may not hold them. Their numbers are listed for each body,
and the check leaves them out of the log's side. A refused input that was applied is caught too, as it is in the log and in no sum.

## Final views

Every copy is compared with the others in its process, and one copy goes into a sum for its tick, beside the set of bodies that the sum
covers. In one process that set is everybody, and costs a few bytes. A machine that plays a hundredth of the crowd sees a scattering of
strangers, which we reckoned at 3 KB a tick, or gigabytes over 100 machines. So with many parts, strangers go into the sum in only one
tick of as many as there are parts. Each part's own bodies always do, so every (tick, body) is still held against the replay once.

## Where to look

The guards are "beyond the player's own delay". We could delay each message and then subtract what was added. Instead the bots look
on the socket's side of the emulated link, so there is nothing to subtract, and a frame of 1,000 bytes need not be kept for 300 ms: only
the player's own place waits. The witness reads the bytes itself, and so checks the client library rather than trusting it.

## What we first got wrong

Each of these made a figure look worse than the venue was, and each was found by a hard scenario and not by thought.

- Acknowledgement p99 read seconds after a `reconnect` cue. The answers had gone to a connection that the cue had cut. Those are messages
  that the link lost, which the guard leaves out.
- Time to be playing again counted a player's own 12 s stall against the venue.
- Final views "at 30 Hz" read 98.5% when bodies came and went, because a new body has no final state for its first 300 ms.
- After a `lag` cue ended, 400 players stamped 4,229 inputs ahead while nearer than 250 ms. No client can know that its path is shorter
  before a packet has been there and back. These are now counted apart for 2.5 s, and the report shows them.

And one was the venue's. After a stall of 12 s, far players' answers stayed 5 to 18 s behind for the rest of the run. The client repeated
its 32 oldest inputs in every packet; the gate remembers only the latest 32 answers, so each repeat counted as a new input, used up the
player's rate, and crowded out the real new ones. The client now repeats an input in every packet only while it could still be in time,
and after that once in a round trip.

## Left as it is

An input counts as in the window if the bot began to send it in time. The gate notes its arrival when it reads it, a little later. In
`far-side` on a loaded computer, 66% of inputs with under 1 ms to spare were refused, 17% of those with 1 to 2 ms, and 7% with 2 to 3 ms.
That counts against the venue. The kernel's own time of arrival would take the gate's share of it away.

## The bots and their record in detail

The threads of bots have [changed since](bots-that-wake-less.md).

### What bots need

A thread plays a *group* of 500 bots, or 250 on a fleet, or 3,000 that are fed, in which an abuser counts as eight. A group has one UDP socket, so raise `net.core.rmem_max` to 4 MiB on the bots' machine, as on a gate's.
If a group has missed three turns, as when a host takes a core away, any other thread plays it. If its own thread has stopped in the middle of a turn, another reads
its sockets. Only a thread that stops while it reads or sends holds up the reading.

Bots run on the gates' own QUIC, and give the kernel many packets in a call where the configuration says how many `threads` a gate has. That must be the number that the gate runs with.
A gate still reads each packet by itself. A bot sends its gate 3 to 7% fewer packets than Chromium does.

### What the record holds

| | How much is checked |
|---|---|
| Inputs and answers | All. Accepted ones go into sums of hashes for each tick and each body, which must equal the log's; unanswered ones are listed. A repeated answer is compared with the first, until the player is 2 s and 32 inputs past resending it. |
| Final views and digests | Every copy is compared with every other in its process. One copy of each goes into a sum that must equal the replay's. With more than four parts, views of other parts' bodies go into it in one tick of as many as there are parts. |
| Final ticks | For every honest, connected player: which gate first sent each tick, when the last player got it, and how many never did. |
| Exact state, and who is in a frame | About 3,000 samples of each in a run. |
| Acknowledgement, ages, an input's showing, correction | Every one, in a histogram for each second, and for each tenth near a fault, at most 0.8% too high. An acknowledgement is timed from when the input went to the player's own gate, or from its copy if only the partner has had it. |
| Traffic | Every message, in a second that slides, by when the kernel received it. The transport's overhead is reckoned, not measured: 72 bytes a packet for WebTransport and 78 for WebSocket, as if the player had the connection to itself. |
| Stamps | Every input, against the tick in which it was made. |
| Silences | Every gap of 1.4 s or more in what a player sends. |
| Stamping ahead | Every input, by its player's delay on the way up at the time. After a `lag` that made it far, a player may still believe itself far: for its delay and 200 ms if it is nearer than 150 ms, and otherwise for its round trip and 1 s; those inputs are counted apart, and reported but not held against the guard. |
| The bots' own lateness | Every turn of every player. The run is void if more than 1% are over a tick late, or any over a second. |

A message is looked at when it comes off the socket, before its link delays or loses it, and an input is timed from when it goes
onto the socket. That is how the figures come to be "beyond the player's own delay". The bots read their sockets every
2 ms (the control every millisecond), and that wait counts against the venue. A shared connection sends every 6 or 14 ms, and each
packet takes the departure nearest to the delay that it drew. That keeps the range and the mean of a link's delay, but not its shape.
