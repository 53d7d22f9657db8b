# Bad hosts

## The problem

A full house fails on shared machines, and no scenario failed for the same reason. There the median machine loses 7 to 11% of its time to its host, and the worst 26 to 49%.
The host takes one virtual core at a time, for 5 to 120 ms, so one thread stops while the rest of its process goes on and looks well. `pause` and `slow` stop a whole process, which is easier to notice.

A report also did not say whether a late tick was the venue's doing, its machine's or the bots'.

## Stopping one thread

| Option | |
|---|---|
| `ptrace`, as [in an earlier trial](bots-that-stand-in.md) | It is the truest, as it stops a thread anywhere. But the tracer's stops reach whoever waits for the child, and it would have to share the process with SIGSTOP and SIGKILL. Not built |
| A signal whose handler sleeps | It needs unsafe code in the server. Not built |
| A real-time thread that takes the core, or a cgroup | They need root. Not built |
| **Each thread keeps a schedule of stalls, and sits them out where it would rest** | Chosen |

After a piece of work the thread sleeps until that work would have ended, had the stalls interrupted it. So long passes lose their full share, which a check for "am I in a stall now" would have missed.
The price is that a thread never stops inside a lock, and that what it sends in the middle of a turn leaves before the stall and not after it.

## Telling who was short of time

The same two calls measure it: time on the wall less time on the processor, and waking after the timer was due. That sees a host, a busy scheduler and a rehearsed stall alike.
`/proc/stat` has stolen time only for a whole machine and a whole second, and `schedstat` leaves it out.

On a busy computer some thread among 400 is always waiting. So a late tick looks only at the processes that it waited for.

## Against the fleet

The fleet's figures are of four runs of a full house on 65 machines. The others are one run each of 4,000 players on a virtual machine of 32 cores, with `--nodes 12 --gates 6`. No report of those was kept.

| | The fleet | The same crowd, with no faults | `bad-hosts`, one thread a gate | **`bad-hosts`, two threads a gate** | That, with only the first gate's main thread at a third |
|---|---|---|---|---|---|
| Stolen by the real host | | 2.6% | 8.4% | 0.1% | 0% |
| Verdict | fail or void | pass | void | fail | fail |
| Median tick: sealed, stepped, announced, ms | 318, 324, 329 | 312, 316, 318 | 318, 321, 325 | 317, 318, 322 | 317, 318, 322 |
| Final; at the last player | 341; 399 to 421 | 320; 338 | 336; 419 | 331; 395 | 331; 367 |
| Late ticks of 1,800 | 4 to 491 | 0 | 259 | 6 | 5 |
| Acknowledgement; an input shows, p99, ms | 64 to 114; 126 to 174 | 46; 90 | 186; 395 | 146; 237 | 135; 187 |
| Guards missed | 9 to 20 | 0 | 17 | 9 | 8 |
| Late ticks that were put down to gates | Nearly all | | 256 | 6 | 5 |

With two threads a gate it is close to the fleet's `peak`, which had 4 late ticks, all at gates, and missed 9 guards. That is how the scenario is to be played.
Its p99s are worse than the fleet's, most likely because two gates of six are bad, and not two or three of 36. The stalls do not follow the seed, so the count of late ticks will vary.

`noisy-neighbours.toml`, now that it is weather, had no late tick and failed on guards: acknowledgements took 73 ms at p99, and an input showed after 113. `stalled-gate.toml` still passed with the shorter recoveries.
