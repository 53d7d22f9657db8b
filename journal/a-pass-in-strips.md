# A pass in strips

## The problem

The guard on islands is about those of up to 3,000 bodies. In a crush a body takes 8 to 13 µs a tick, so such an island takes 25 to 40 ms, and a frame may take 24.
[Lots by count](lots-by-time.md) kept it whole and were overloaded. Lots by time cut it, and `two-tides.toml` fell from 98% to 83%. No planner can have both while a node has one worker:
in traces of that crowd, half of all that was lost was in islands of over 1,500, which had been cut for their time.

But nearly all of that time is the provisional pass, which is ten steps. The final step, which is what ownership is about, takes a few milliseconds. And at a full house nine nodes in ten own nothing.

## The options

| | |
|---|---|
| Judge only islands that one thread has time for | That eases the guard. It was [taken back once already](lots-by-time.md#what-fits-a-node) |
| Let a node miss frames while it has such an island | The overload that sizing by time cured |
| The owner and its deputy take every second frame | Frames would be 40 ms old, and the deputy would no longer cover a stall. Rejected by reasoning |
| Other nodes predict parts of the lot | They need its state and inputs, and gates would hear several senders for one lot. Not built |
| Threads that exchange halos in each tick of the pass | Exact, but ten barriers a frame, and hosts take most from threads that wake often. Rejected by reasoning |
| **Threads that each predict a strip, with a rim of its own** | Chosen. It is the guess that neighbouring lots make already |

In a riot of 3,000, 99% of bodies end a pass in three strips within 3 cm of where one pass puts them. That is all that judges strips: the simulator's oracle of rollback knows only whole passes,
and one of its shows has more than one worker, with no faults. Final state does not depend on them.

A pass is cut only when its last one took over 12 ms of processor time, so a light lot wakes one worker as before. That follows a crowd within a frame, where a new lot takes half a second.

## How many lots

With three workers a lot could take three times as long. But a lot's final step and its scenes grow with its bodies, so lots are sized as before down to 3,000 bodies, and become smaller only when all workers are busy.
On traces of real bots' crowds ([the method](the-reach-of-an-island.md#how-it-was-measured)), with the planner as it was:

| Whole by heir in %; lots; handoffs a second | `two-tides` | An uneven 12,000 | A full house, 2.5 times as dear |
|---|---|---|---|
| One worker | 81; 9.2; 4,641 | 59; 7.9; 5,500 | 95.7; 34; 16,406 |
| Three, for heavy groups only | 93; 8.7; 4,559 | 80; 7.1; 2,311 | |
| **Three, and lots of 3,000** | 95.5; 4.9; 1,693 | 83; 4.0; 1,643 | 97.2; 14.5; 10,636 |

With two workers for heavy groups, the first two had 88 and 77. The rest was gained by [a better guess of who will touch](the-reach-of-an-island.md).

## A machine with no processors to spare

A node has one worker fewer than its machine has processors, and at most three. That does not say whether they are free. So a node that has been strained offers one worker for a minute, and its bodies are then weighed, and its islands cut, as they were before.
That was seen on a computer with more work than cores: the lots were those of one worker, and so was the guard.

## Cost

- Each seam between strips is predicted twice, 1.1 m deep: about a sixth more for three strips, by arithmetic. The lots that they replace had rims and halos too.
- A heavy lot takes up to three processors of one machine at once, and as many of its deputy's.
- A lot may have 7,500 dear bodies, where it could have so many only if they were cheap.
- Two more threads in each sim node, which sleep.
