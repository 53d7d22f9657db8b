# What a fault excuses

## The problem

Syncs of 50 to 60 ms made 596 ticks of 600 late, and the run failed. With a skew of 1 ms added, every 1.5 s, the same run passed:
each skew was a fault, and each fault excused 2 s. `noisy-neighbours.toml` passed in the same way, with its guards judged over 0 s of 40.

An [earlier fix](bugs/bug-check-waived-for-harmless-faults.md) asked whether a fault found anything to break. It did not ask how much it could break.

## Options

| Option | |
|---|---|
| A skew under 10 ms is no fault | A skew of 11 ms does the same, and so does a pause or a cut of 1 ms |
| An unbroken run of late ticks gets 2 s, from the first fault in it | It fails two real faults that overlap, which the promises allow. One tick that is on time by chance starts the count again |
| Void a run in which too small a share of the time was judged | Any share is arbitrary, and the late ticks in the waived part stay excused |
| **A fault's recovery is at most ten times its size** | Chosen. It is one rule for every kind of fault, for ticks and guards alike, and for a lost majority too |

The size is how long the fault lasted, or how wrong the clock was. Ten is a judgement and not a measurement: a venue that is nine tenths busy needs
ten times as long as a pause to be level again. From 200 ms on, where failure detectors begin to act, a fault has its whole 2 s. So has any that ends a process.

The same run now fails, with 596 late ticks and none excused. Large faults that follow each other closely can still waive everything, so such a run is void unless it has failed anyway.
`weather = true` is for faults that are meant to come that often.

## What else was found

We read every place where the check asks about faults.

| Was | Is |
|---|---|
| A skew of 1 ms excused inputs that were accepted any time after their window | Only a skew of over 10 ms does, which is the slack that the check gives clocks |
| No tick near any fault's onset was checked for a lot that nobody stepped | Only a fault that ends a process can lose its last events |
| A skew counted as a fault in force, which lets declared overload waive guards | A wrong clock makes no work |
| Draining two replicas of three was a lost majority, and excused everything | Drains alone are none. A failure beside a drain still is |
| A change that was given up counted as made, and its stop waived deadlines | The run is void |
| A gate that stood still after the script excused an intent that ended too soon, and nothing was charged for it | It breaks P4, as it would during the script |
| A frame that was damaged or dropped in the middle of a part's record was skipped, with any alarm in it | Frames are numbered, and a hole voids the run. Looking for gaps in time would have missed a single frame |

The last frames of a process that was killed are still lost without a trace.
