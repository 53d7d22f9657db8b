# Busy, hung or dead

Sixty players among 751 blocks (`terraces.toml`) froze the venue for 20 s, with no fault. After that no node was ever replaced again. Three things met.

## Indexing the venue took half a second

`Ground::new` listed every block in every square metre that it covers, and sorted the list: 530 to 680 ms for the terraces, on a busy computer. It runs when a lane starts, and
inside the tick in which the venue changes.

Building it on another thread would have hidden that only until a larger venue. Coarser cells make every step slower. Now each axis is cut into strips with one bit
a block, and a body's blocks are those in both its strips. That takes 15 µs to build on the same computer, and gives the same blocks in the same order, so no bit of any state changed.
Its price is that a look-up reads one word for every 64 blocks, wherever they are. A venue of tens of thousands of blocks would want a second level.

## A busy node was taken for dead

Pulses left from the thread that steps. After 200 ms of silence both of a lot's nodes were dropped, their results ignored, and two others began the same work from the checkpoint.
In the simulator one tick of 5 s stood the venue still for 20.3 s, and only the next fault ended the loop. Nobody can tell a long turn from one that never ends, so the design must not need to.

| Option | Why not, or why |
|---|---|
| Wait longer before giving up | Any limit is too short for some tick, and too long for P7 |
| Step on a worker thread | Two more wakes in every tick, on machines where waking is the main cost. And a hung worker still looks busy |
| Keep silent nodes cast until others overtake them | Needs no thread. But when a tick is slow in every lot, the first node to finish is the only one alive, and is given every lot to step again |
| **Say "busy" from another thread, and never drop a busy node until it is overtaken** | Killed, paused and cut-off nodes are found as quickly as before, and a slow tick moves nothing |

These were weighed on paper; only the last was built. The loop lends its shell for the length of each wake, and a thread that finds it still lent after 50 ms speaks through it. The director then judges by comparison:

- If ticks become final without the node, its twin is quicker. It is ill, and is replaced like any slow node, with no late tick.
- If they do not, after 600 ms two more nodes are cast *beside* the busy ones, and whoever gets through first counts. So two that hang together are got over within 2 s.
- A lane that has only reached the tick which everyone is held up by does not count as caught up. Otherwise it would displace the busy ones, and then meet that tick itself.
- Those who were cast to help get 10 s before more are. Otherwise one long tick would draw in every node, and hold up their other lots.
- A node's own processor time is no longer counted as a stall.

In the simulator a tick of 500 ms now stands the venue still for under 600 ms and starts no lane, whether it is slow in one lot or in all. One of 5 s costs under 6.5 s, with 2, 4 or 24 nodes.

## A waiting log looked like a deaf director

A director judges nobody unless it hears the log, and it took only new orders for hearing. After 20 s with no final tick the log seals none. So the one state in which nodes most need replacing was the
one in which nobody would, nor would a standby ask to lead. The control group's leader now says that it waits, twenty times a second. No test had seen this, because every fault in the simulator was
healed in the end: the dead came back to their old lots. Now some never do.

The new seeds found one more fault (seed 1,000,984). When the last two nodes were on one machine, no lot had an understudy, and only lots with one were ever moved to even out the load. So one node owned
everything and kept the doors shut for overload, while the other stood idle.

One limit showed on the way. With a round trip of 3 s to the control replicas a restarted archive never learns the time, as an answer that takes over 500 ms is not believed. We left that.
