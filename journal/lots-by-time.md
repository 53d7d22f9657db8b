# Lots by time

## The problem

A lot had 3,000 bodies, whatever they did. A five-minute full house declared overload for 46 s while 386 of its 400 sim nodes owned nothing. `two-tides.toml` shows it on one computer: with four lots it was overloaded for 15 to 22 s
of 70, and with `bodies_per_node = 1200` its islands missed their guard, which still asked that islands of 3,000 be whole.

Owners now measure it. In `two-tides`, on a busy computer, a body took its owner 1.3 µs a tick while it stood, 5 to 6 while it ran in a stream, and 9 where the streams met. That can double within a second.

## What is measured

| Option | |
|---|---|
| How long a pass takes | A machine that loses half its time would have its lot halved, and a full computer would be given ever more lots. Rejected by reasoning |
| Counted work, times the median machine's pace | It misses whatever is not counted: a detailed venue, a show's own rules. Rejected by reasoning |
| **Processor time for each body, the median of ten frames** | Chosen. It does not change when bodies are handed off, so the third of a second that a plan takes makes nothing swing |

One price for a whole lot was not enough. Where the streams met, one lot stayed at 28 to 30 ms for 7 s among eight, as its dear bodies were weighed like its cheap ones, and those who approach an island were bounded only by their number.
A survey now says how many pairs each body was in, the lot's time is shared out as five plus that, and no group grows past 16 ms.

Straight cuts still left two groups of 10 ms in one lot, beside lots of 2 ms. So one lot is added for any that takes over 20 ms. In `placement`'s `tides` the heaviest went from 26.5 ms to 22 by that alone.
To give the spare group to the lightest lot was rejected by reasoning: that lot is far away, and its rectangle would span the venue.

The mean is 12 ms, so that a crowd can become twice as dear before a frame is missed. Lots stop at 5,000 bodies, as the work between a seal and its report grows with them. Neither figure was searched for.

It replaced the rule that shared throngs out for a minute after an overload.

## What fits a node

The leading director records it, and `check` goes by that record. So that no record can empty the guard, the log sets a floor: half the mean lot, or all of it up to 1,500.
On quick machines the guard is stricter than it was, as up to 5,000 fit where 1,500 to 3,000 did. In a dear crowd it is easier.

An island that fitted by its count was once cut for its time, being dearer than the median lot. That cost a quarter of the share in those seconds, so islands may take 20 ms where other groups stop at 16.

## Thick crowds: not solved

Whole by heir in %, in `examples/placement.rs` with seed 31:

| | `idle`, 6,500 | `gig`, 3,000 | `throng`, 9,000 | `march`, 40,000 |
|---|---|---|---|---|
| By count | 78 | 100 | 76 | |
| **By time** | 100 | 100 | 67 | 92 |
| By time, on nodes that are 2.5 times slower | 78 | 57 | | |
| With those who approach any submerged island | | | 70 | |
| The same for islands of 30 or more, and from 2 m further | | | 70 | |

A crowd that one node has time for is now whole, however many it has. One that no node can step is not, for the seconds in which it becomes one island. `march` loses 98% of all that it loses in three such seconds, when islands of thousands double
every few ticks. No plan can foresee those, and [one in every tick](bugs/bug-islands-in-a-thick-crowd.md) did not. `throng` fell as the guard now counts islands of up to 4,400.

Keeping cuts out of any ground where eight runners are near each other made `mosh` whole, and took `churn` from 210 handoffs a second to 4,064. It was dropped.

## Slow machines

On 12 shared sim machines, lanes stayed on three that lost 42 to 58% of their time while five lost under 5%. Their stalls were of 5 to 20 ms, which a node forgives, and much of the delay was in their networks, which it cannot see.

The three lanes of a lot do the same work. This is how long after the first of them each machine had stepped a tick in that show, in ms, over five periods of 5 s:

| Machines | |
|---|---|
| The worst three | 10 to 14, 12 to 20, and 15 to 22 |
| The other eight that had lanes | 0.4 to 3.6 |

So the director times reports, which includes the network and needs no message. The limit is twice the median and 2 ms. Timers that probe for lateness were rejected by reasoning: a host takes time only from a machine that has work, so an idle one
always seems well. For the same reason a slow machine is remembered for a minute, nothing moves back, and fewer than half are slow at once.

## A computer that is full

The first build was played on twelve cores with 1% idle. It cut nine lots, which took more cores, and restored 727 lanes where the old one had 15. Nodes counted as starved only if three in four stalled, and most were idle spares, which never do.
Now that goes by the machines that have lanes. While they are starved no lot is added, and no lane is moved for stalls, lag or slowness.

## Catching up

After a long stall, seed 4100016 made 63 ticks a second final, which we had put down to jitter and halos. But two of its three directors were gone. Directors take turns to tell each node of ticks, so with one left,
some node waited in every tick for the announcement of the tick before: two hops of 7.7 ms. Now they take no turns over a backlog.

## Idle nodes

Every part's HTTP thread woke twenty times a second, to date operators' calls, which only directors take. On a sim machine of a full house that was a tenth of all that the 33 nodes used.
