# Needless cover

## The problem

On shared machines partners covered about one tick in ten for gates that were sound, 12,000 to 24,000 requests to move were made in a minute, and a gate's tunnel carried 12,500 packets a second, of which the cluster's own messages were a fifth.
Each of those feeds the others. A covered tick is a packet for each of a thousand players. It holds up the next announcement, which has the next tick covered, and makes answers late, which has inputs copied.

Everything here was measured in virtual time. `Script::on_shared_machines` has six gates that lose 2 to 50% of their time in stalls of 5 to 20 ms, and indexers that are busy for half of the time. It has no tunnel, so it shows the causes and not how they feed each other.

## When a partner steps in

A partner covered a tick that had not had a round 60 ms after it heard of it, or at about 400 ms. But a sound gate may keep a tick for its next round until 422. So partners raced gates that were only waiting.

- A gate now says which tick every thread has **in hand.** One that lacks it after 70 ms has stalled. A thread that stalls later lacks the next tick, and both are then covered.
- A tick that is in hand is covered at 455 ms, and not 430. That rule is now only for rounds that are very long.
- Progress is told with the next tick's heartbeat, unless a partner would step in before then. It used to take a second heartbeat whenever the round came after that.

`cargo run --example slow_gates 4 short`, with passes of 15 ms:

| Each row adds to the one before | Final ticks sent twice, % | Heartbeats of a gate in a second |
|---|---|---|
| Before | 2.46 | 199 |
| In hand, and later heartbeats | **3.16** | 186 |
| Half of the time that is left | 3.07 | 185 |
| Two thirds | 2.71 | 185 |
| Unsent at 445 ms | 1.37 | 181 |
| Three shows with passes of 10 ms: before | 2.33 | 186 |
| All, with 70 and 455 ms | 0.96 | 156 |
| **Kept:** that, but 25 ms for a tick that is unheard | **1.27** | 157 |

No tick was late in any row. In the row with 0.96, three quarters of the cover is for the gate that loses half its time.

**The first step alone made it worse.** The ticks that were no longer covered at 400 were covered at 430, and heartbeats that waited added some. We had expected the most from it.

**Waiting longer for a gate to hear of a tick was taken back,** so the rows from the third on have a gain that we do not. It is still 25 ms, or half of the time that is left.
With stalls of 5 to 120 ms it changed nothing that we can tell from chance: 77 and 89 late ticks of 2,400 when all six gates lose a tenth, and 50 and 33 when two lose half.
But a test of the ceiling then no longer filled its second to the 250 kbit that it asks as evidence, with two thirds or with 40 ms, and a partner that steps in early has more time for a stall of its own.
We had blamed the wrong thing, or not all of it: with 25 ms that second was still 249.6 kbit. The test's players now act in every tick, and so are sent more.
So two thirds is worth another try: in the three shows of a peak it left 0.3% of ticks sent twice, against 0.85.

## Copies of inputs

We had blamed cover for the tunnel's packets. Counting them showed that copies are far more: whoever is over about 85 ms away copies every input, as no answer can come before its last chance.
And one late answer had every copy sent twice for 10 s, as did one lost frame for a far player. On shared machines that is always.

The second packet is there in case the first is lost just when the player's own gate fails too. If a line loses one packet in 200, that is one input in 20,000 even while gates fail for one in a hundred.
So a client now counts the messages that it misses, and sends the second packet only if that is over 1.2%, or it does not know yet. An input with no time to spare still goes twice, and one's own gate is still sent its repeat.

Before, `slow_gates 2 "a peak"` counted 5.6 packets a second to a partner from within 80 ms, 13.6 from 80 to 160, and 40.4 from further. It now counts **4.5, 9.6 and 29.2,** over shows of which the first third passes before a client knows its line.

A line that loses much on the way up and nothing on the way down now has one copy where it had two. That matters only while its gate has failed.

**Not built:** copying an input only once it is overdue itself, and not while any is. It would spare a stalled gate's partners three quarters of their copies from near players. But in the first second of a sudden lag those early copies are the only ones that are in time.

**A copy to a dead partner** was slow to be repeated at the player's own gate about twice as often as the line's losses explain. The repeat is due 5 ms after the copy, and an earlier input's answer in those 5 ms called it off. That was so in the release too. Its test had only been dealt worse.

## Who is moved, and where to

- **Players who are in are moved only for ticks that lag by over 33 ms.** Our first pace for that was a third of the present one, and left three players on a gate that lost half its time.
  The pace had followed the mean lag beyond 7 ms, so a gate with many short stalls, none of which endangered a tick, gave up everybody. It still sends newcomers on.
  A gate that loses half its time in long stalls is emptied as before.
- **A gate's share is the mean of those that are in time.** With the empty slow ones counted, every sound gate was over its share, and sent the newcomers that it had been sent on again.
- **A slow gate's partners are not well over that share.** Bad machines come in runs, as they share hosts, and all of a run had the same four neighbours.
- **No gate takes more than it would have with a third of the gates empty,** unless it is under 30% busy. On a set where a third of the machines lost 40 to 80%, 45,000 requests to move were made to 40,000 players.
  The gates that took them filled their machines, turned slow, and passed them on. A gate that had failed even sent its players to partners that had no room. The price is that with more bad gates than that, some players stay on them.
  A limit of a quarter over the mean was considered, and would not have emptied two gates of six.

The last three are held by tests of the director and the gate, and have not been measured on a fleet.

## Rounds that began without their view

Two fleets showed players their own body in 97.1% of ticks, in runs whose median round began 49 and 50 ms into its tick. Three constants did not add up.

The indexer waits for the slowest lot until 50 ms, and then takes 6 to 12 to index. But a frontend began its round at 53 with or without the view. Those whom it served first were sent no provisional state.
The tick could go with the next frame until it was 90 ms old, and the next round began at 83 to 86 and took 7 or more. So most of them never had it.

- A round now waits for its view until 66 ms.
- It no longer waits for a final tick that usually comes after it would have to give up.
- A tick goes with the next until it is 96 ms old, and brings its turn of the next 200, which used to be lost whenever a round was missed.

How much of the fleets' 2.9% this was is not known. A pass that a sim node misses looks the same at the player, and both runs had mass moves.

## Inputs that are refused in time

Two later runs on better machines accepted 99.91 and 99.70% from 250 to 300 ms. They differ in kind.

- In the first, the median refused input had 2.2 ms to spare. Gates counted only 642 of 1,780 as having missed a seal, so the rest were late by the gate's clock, and in time by the bot's.
- In the second it had 41 ms, and one in a hundred over 168. The worst second of each band was in the lag, when copies are most, and a probe stalled for 280 ms in that run. On that rig a bot's copy leaves through its own gate's tunnel, so both ways fail together.

Fewer copies should help the second. Nothing here helps the first.

## Not done

- **Gates that all lack half their time** still collapse on real processes, as far as we know. Fewer copies should help, and that was not run.
- **A gate that is covered throughout** still leaves too little for the far crowd. It should now be rarer.
- **Fewer heartbeats deal every show anew,** and the one of an input on slow disks then misses its 30 ms, with 31.3. Twelve seeds give 0 to 2.4 ms six times, and otherwise 13 to 31. That looks like a pass that now and then has no preview, which costs up to a tick. It was not traced.
