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

One price for a whole lot was not enough. Where the streams met, one lot stayed at 28 to 30 ms for 7 s among eight, probably as its dear bodies were weighed like its cheap ones, and those who approach an island were bounded only by their number.
A survey now says how many pairs each body was in, the lot's time is shared out as five plus that, and no group grows past a limit of time.

Straight cuts still left two groups of 10 ms in one lot, beside lots of 2 ms. So one lot is added for any that takes too long. In `placement`'s `tides` the heaviest went from 26.5 ms to 22, with the limit of groups lowered from 18 ms to 16 at the same time.
To give the spare group to the lightest lot was rejected by reasoning: that lot is far away, and its rectangle would span the venue.

Whole by heir in `tides`, in %, for two seeds:

| | | |
|---|---|---|
| **Groups of up to 16 ms, and a lot added for one of 20** | 95.1 | 94.8 |
| The same, with those who approach submerged islands of 50 or more | 95.2 | 94.2 |
| The same, with margins of at most 1.2 m | 95.5 | 95.4 |
| 20 and 23 ms | 96.6 | 97.0 |
| The same, with groups of half as many bodies again | 96.1 | 96.9 |
| 20 and 21 ms | 95.5 | 96.1 |

With 22 or 23 ms a lot reached 26.5 ms as the streams met, which is past a frame's budget. With 21 it reached 22, on one lot more. So the limits stayed, though 20 and 23 are the likeliest way to make `two-tides` pass. When thousands begin to run in one tick, as they do later in that show, a lot takes over 30 ms until the next plan holds.

On shared machines a full house then had 5,800 handoffs a second, where it had 2,000, and we took that for cuts that followed noise. In `house`, with each lot's price up to 30% out and drawn anew each second, there are 4,018 against 1,763.
So cuts go by prices that have been brought up to 30% towards the median lot's, for the same pairs, which leaves 2,251. Limits and the number of lots still go by the true ones.

The mean is 12 ms, so that a crowd can become twice as dear before a frame is missed. Lots stop at 5,000 bodies, as the work between a seal and its report grows with them. Neither figure was searched for.

It replaced the rule that shared throngs out for a minute after an overload.

## On real processes

`two-tides.toml --nodes 48 --players-per-connection 100` on 32 cores, three runs each in turn. The host took 9 to 20% of the time in four of the six, which were void.

| | Host took | Lots | Overload, s | Late ticks | An input shows, p99 | Own body at 30 Hz | Whole by heir | Sim cores |
|---|---|---|---|---|---|---|---|---|
| By count | 0% | 4 | 7.8 | 0 | 113 ms | 97.4% | 98.1% | 2.86 |
| **By time** | 0% | 5 to 9 | 0 | 0 | 68 ms | held | 93.0% | 3.26 |
| By count | 9%, 20% | 4 | 36, 46 | 76, 939 | | | 96.9, 96.4% | 3.02, 3.06 |
| By time | 13%, 15% | up to 14 | 43, 23 | 819, 705 | | | 88.4, 93.3% | 4.93, 4.34 |

The quiet run missed only the guard on islands. On a host that is short of cores, processor time itself grows, so lots are added where they cannot help, until the nodes count as starved.
`club.toml --nodes 8` passed three times of three, with 3.4 to 4.3 cm along cuts. Nothing was changed for that guard, so it may be chance.

## What fits a node

The leading director records it, and `check` goes by that record where it is more than the old rule by count: up to 5,000 on quick machines, where 1,500 to 3,000 fitted.

At first the record could also be less, down to half the mean lot. A review called that an easing, as the director under test then chose what was judged, and it was taken back. The runs on real processes above were judged in the easier way.
By the old rule `tides` has 85% by contact and 87% by heir if islands are cut at 16 ms, as its streams form islands of under 3,000 that take longer. It was not measured with the 20 ms that they are allowed.

An island that fitted by its count was once cut for its time, being dearer than the median lot. That cost a quarter of the share in those seconds, so islands may take 20 ms where other groups stop at 16.

## Thick crowds: not solved

Whole by heir in %, in `examples/placement.rs` with seed 31:

| | `idle`, 6,500 | `gig`, 3,000 | `throng`, 9,000 | `march`, 40,000 |
|---|---|---|---|---|
| By count | 78 | 100 | 76 | |
| **By time** | 100 | 100 | 67 | 93 |
| By time, on nodes that are 2.5 times slower | 78 | 57 | | |
| With those who approach any submerged island | | | 70 | |
| The same for islands of 30 or more, and from 2 m further | | | 70 | |

A crowd that one node has time for is now whole, however many it has. One that no node can step is not, for the seconds in which it becomes one island. `march` loses 96% of all that it loses in three such seconds, when islands of thousands double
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

In two full houses on shared machines lanes did leave the worst. But with seven slow machines of sixteen, the least slow was let off for another, filled, and emptied again every 8 s, and there were 270 assignments in a minute.
Now one gives way only to another that is twice as late. That has not been played on such machines.

## A computer that is full

The first build was played on twelve cores with 1% idle. It cut nine lots, which took more cores, and restored 727 lanes where the old one had 15. Nodes counted as starved only if three in four stalled, and most were idle spares, which never do.
Now that goes by the machines that have lanes. While they are starved no lot is added, and no lane is moved for stalls, lag or slowness.

## A pass that waits for a step

A pass may begin from a preview, just before the final lane's step, and is seen to have ended only after it. So a pass of 13 ms and a step of 13 counted as a strain, and closed the doors in 4 of 40 simulated shows with room to spare.
The node's own turns no longer count in a pass's time. Frames that are missed count as before. None of the 40 closes them now.

## Catching up

After a long stall, seed 4100016 made 63 ticks a second final, which we had put down to jitter and halos. But two of its three directors were gone. Directors take turns to tell each node of ticks, so with one left,
some node waited in every tick for the announcement of the tick before: two hops of 7.7 ms. Now they take no turns over a backlog.

## Idle nodes

Every part's HTTP thread woke twenty times a second, to date operators' calls, which only directors take. On a sim machine of a full house that was a tenth of all that the 33 nodes used.

## The thresholds in detail

### Making a plan

1. Five times a second, each node sends the leading director a **survey**: its bodies' places, velocities and islands, their contacts with other lots, and the time that they take.
2. The director joins these into the islands of the whole crowd. An island that fits on a node is kept together, with the bodies that are about to touch it. A larger one may be cut anywhere, unless it is in a throng.
3. It deals them to lots by a tree of straight cuts. A cut moves only when one side is too heavy, so most bodies stay where they are.
4. It proposes the handoffs to the control group, which logs them for a future tick. Moves beyond about 4,000 bodies, or a twentieth of a larger crowd, are left to the next plans, unless their lot holds over four times its share.

### How many lots

Lots are sized by the processor time that their owners spend on them, so there is nothing to tune. A body costs up to five times as much when it runs, shoves or is crushed as when it stands alone.
An owner takes the median of its last ten frames, and the director shares that out over the lot's bodies by how many neighbours each has.

| | |
|---|---|
| Lots are added | At once, when the mean lot would take over 12 ms a tick, or hold over 5,000 bodies. One is also added for a single lot that takes over 20 ms, up to half as many again |
| Lots are dropped | When the crowd has taken a quarter less for 10 s |
| At most | One for each node, and none of under about 400 bodies. None is added while most machines are short of processors |
| A small show | Is spread over up to four lots of 800 |
| An island *fits* a node | If it has no more bodies than would take 12 ms, at the price of those who are near others in the median lot. With too few nodes for that, it is one node's share of the crowd |

Time in which a node is kept from running does not count. A processor that is over 30% slower is given fewer bodies, and the other lots stay as they are.
The leading director logs `sized the lots` at each change. `bodies_per_node` lowers the 5,000, and the 400 and 800 with it, to spread a small crowd over many nodes for a demonstration or a test.

### Which machines

Each lot has three lanes, on different machines and in different zones. They do the same work, so the delay of a lane's report after the first is time that its machine has lost, to its host or in its network.

A machine is *slow* if for two seconds of three that delay is 2 ms more than twice the median machine's. Its lots then go to their understudies, and its lanes to nodes elsewhere that have no more to do.
It gets no new lane for a minute if others have room, and nothing moves back. Fewer than half of the machines are slow at a time.

## The planner on scripted crowds

cargo run --release -p quayside-placement --example placement -- 31 churn club crush

This steps scripted crowds for 36 s, with real surveys and the real planner, whose plans take effect nine ticks
after their surveys. *Counted* is how many bodies the guard is about in a mean tick. Times are modelled: 1.5 µs for a body, and 0.3 more for each of its neighbours.
*Halo* is the bodies within 4 m of other lots' rectangles, over all bodies. The shows `house` and `march` have 40,000.

| Crowd | Bodies | Whole, % | By heir, % | Counted | Merges/s | Handoffs/s | Lots | Heaviest lot p50, worst, ms | Halo |
|---|---|---|---|---|---|---|---|---|---|
| churn | 3000 | 100.0 | 99.9 | 288 | 1581 | 201 | 4 | 2, 3 | 0.44 |
| club | 2000 | 100.0 | 100.0 | 1076 | 585 | 130 | 3 | 4, 4 | 0.40 |
| crush | 8500 | 100.0 | 98.0 | 1 | 746 | 205 | 4 | 9, 15 | 0.76 |
| gig | 3000 | 100.0 | 100.0 | 1220 | 1328 | 0 | 1 | 11, 12 | 0.00 |
| brink | 3600 | 100.0 | 100.0 | 1487 | 1406 | 0 | 1 | 14, 15 | 0.00 |
| mosh | 2500 | 100.0 | 99.4 | 26 | 2786 | 392 | 4 | 10, 11 | 0.12 |
| throng | 9000 | 99.5 | 67.3 | 257 | 5750 | 6277 | 4 | 8, 18 | 0.97 |
| standing | 8500 | 100.0 | 98.7 | 51 | 1153 | 399 | 4 | 6, 17 | 0.61 |
| idle | 6500 | 100.0 | 100.0 | 1374 | 1824 | 0 | 2 | 14, 14 | 0.00 |
| knots | 4000 | 100.0 | 100.0 | 997 | 1573 | 1489 | 4 | 3, 9 | 0.53 |
| crossing | 6000 | 100.0 | 99.6 | 226 | 2326 | 979 | 4 | 10, 16 | 0.67 |
| heap | 5000 | 100.0 | 100.0 | 1640 | 542 | 829 | 4 | 12, 17 | 0.62 |
| pier | 6000 | 100.0 | 100.0 | 387 | 1067 | 8 | 4 | 3, 3 | 0.01 |

**Placement is at its worst where a thick crowd is on the edge of becoming one island**: while a pit packs, or when
thousands stand or mill shoulder to shoulder. There islands of hundreds form, double and break up in less time than
a plan takes, and handoffs run to thousands a second. The seed can decide that: on another, `standing` has 3,000 a second as it packs.
