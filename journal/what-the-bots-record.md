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
