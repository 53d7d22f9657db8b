# A stall of any length

## The problem

With [no seal waiting for a gate](no-seal-waits-for-a-gate.md), a paused leader set the worst tick: 374 to 393 ms, for pauses of 60. An election should have ended each after 40 ms.
It did not, because each election of the last 3 s but the first added 50 ms to the time-outs, up to 350. That was made for a starved computer, where a new leader is no cure.
On shared machines elections are frequent *and* each is a cure. So replicas soon waited out every stall. With pauses of 60 ms that merely looked slow. With longer ones ticks were late.

**Roofline.** A leader speaks every 10 ms, and one message may be lost, so silence means nothing before 21 ms, or 31 for a follower that heard one message more. Then come two round trips, the candidate's sync, the voter's,
and the commit of the new term's first entry: about 6 ms on quick disks. So a stall that begins just before a seal must cost it about 37 ms. It now costs 36 at worst.

## What was built

- **The back-off is short.** An election counts for 0.3 s, and the first two count for nothing.
- **A replica's patience follows its own state.** It waits 31 ms and twice its *steady lag*, which is the lesser of two successive periods' mean wake, sync and round trip, and 50 ms more at most.
  That is about what its election would take, and it is the old rule for renting skis: wait as long as the cure would cost. One stall does not raise it. When all are slow, all are patient, with no election needed to find that out.
- **A replica that is far slower gives up only its place in line,** 15 ms. It used to wait 200.
- **A new leader tells its callers,** who used to find out by asking every 10 ms.
- **A round trip's first 10 ms of excess do not count as silence.** See [overload](#overload).

## Each by itself

From the example `weather`, in virtual time. One replica after another stalls for 10 to 600 ms. Single changes are of 3 shows (1,800 ticks), and the first and last rows of 4. Times are in ms.

| | Late ticks | Announced: p99, worst | Answered by the log: p99, worst |
|---|---|---|---|
| Before | 12 | 370, 457 | 63, 188 |
| The short back-off | 0 | 334, 367 | 30, 59 |
| Campaign after 31 ms, not 40 | 8 | 358, 445 | 51, 174 |
| A place in line, not 200 ms | 8 | 370, 455 | 63, 187 |
| A new leader tells its callers | 7 | 371, 454 | 59, 157 |
| **All** | 0 | 329, 348 | 17, 47 |

The back-off was nearly all of it. In other weathers, 4 shows each, before and after:

| | Announced: p99, worst | Answered: p99 | Late at the last gate | Elections |
|---|---|---|---|---|
| Some replica for 60 ms in every 210 | 356, 371 to 334, 349 | 49 to 34 | 0 | 78 to 135 |
| Noisy neighbours | 346, 378 to 331, 352 | 45 to 32 | 0 | 75 to 104 |
| Rented, stalls of up to 40 ms | 337, 346 to 337, 349 | 26 to 26 | 0 | 18 to 18 |
| Rented, stalls of up to 120 ms | 359, 414 to 359, 415 | 42 to 44 | 148 to 154 | 21 to 21 |
| Every machine loses half its time | 379, 476 to 379, 398 | 81 to 80 | 40 to 28 | 45 to 21 |

On rented machines nothing is gained. The lead has already left the bad ones. With stalls of 120 ms the worst seal is at 371 ms, and the late ticks wait after it, mostly for a stalled gate.
No election helps while two replicas of three are stalled.

**On real processes,** `noisy-neighbours.toml` ran once, with 50 players to a connection, on twelve cores of a busy computer. The worst seal came after 342 ms, and the worst announcement after 346.
The worst tick took 370, and waited for a paused gate. None was late. Acknowledgements took 68 ms at p99, with gates paused too.

## What failed

**The short back-off alone made things worse when every machine loses half its time,** as was feared.

| Added to the 31 ms | Late ticks | Worst announcement | Elections |
|---|---|---|---|
| (Before) | 40 | 476 | 45 |
| The usual sync | 69 | 475 | 207 |
| The steady lag, up to 30 ms | 46 | 480 | 60 |
| **Twice that, up to 50 ms** | 28 | 398 | 21 |

So on machines whose round trips take 15 ms or more, a leader's stall costs up to 81 ms and an election, and may still make a tick late. Waiting less would not help there.

Not built: a follower that seals without an election, which would need a second proposer for one place in the log; and asking for votes before the candidate's own is synced, which would save one sync in six.

## Overload

At 31 ms `a_sudden_overload_of_a_shard_makes_no_tick_late` failed, with 433 ms. A leader had handed over, and its successor was sent all that was unanswered. That stalled for only 19 ms, but its round trip had grown too,
which counts as silence, so the same work was held against it twice and it was deposed. Nor did it know that it was slow, so its first seal waited for inputs ([bug 81](bugs/bug-81-a-sudden-overload.md)).
A leader's status now says that it is overloaded, and whoever succeeds it acts as a slow leader does for its first 200 ms.

From the example `flood`: the median and the worst of each show's worst tick, and shows with a late one.

| Load, in times what the shard can do | Four | Eight |
|---|---|---|
| Before (10 shows) | 366, 381; none | 385, 404; 1 |
| The new time-outs (10) | 368, 406; 1 | 368, 400; 1 |
| And 10 ms of round trip forgiven (12) | 366, 382; none | 362, 386; none |
| Or the overload inherited (12) | 339, 380; none | 363, 400; 1 |
| **Both** (12) | 338, 382; none | 356, 386; none |

In a later run of 48 shows at eight times none had a late tick, where 9 had before, though the worst took 399 ms. The expected failure, which plays up to 128 longer shows, still finds one.

That was [mended later](bugs/bug-81-a-sudden-overload.md#answers-have-a-share-too).

At fifteen times every one of 8 shows still has a late tick: 425 to 474 ms, where it was 427 to 471. One share of inputs then takes longer than a tick.
