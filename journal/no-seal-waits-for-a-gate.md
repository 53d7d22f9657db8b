# No seal waits for a gate

## The problem

On 51 shared machines the median tick was sealed at 345 ms, where an earlier build sealed it at 316. The difference was the fix of
[bug 79](bugs/bug-79-busy-gates.md): a gate that read an input late said so, and the shard then sealed up to 30 ms later for 5 s. Among many gates some gate always has.
The provisional lane waits for the seal, so frames were older too.

The simulator could not show this, as all of its stalls were faults, and excused. It now has [weather](../docs/simulator.md#weather). With the stalls of
`noisy-neighbours.toml` its median is 339 ms, where real processes have 343, and without the longer grace 313, where they have 312.

## Each option by itself

All figures are of virtual time, from the simulator's example `weather`, on c986039f. The first row is 16 shows of 36 players (12,960 ticks), and the others are 8 shows of 12 (4,800 ticks).
Times are in ms. "Heard" is by every gate, stalled or not, which is stricter than P4. Each row after the second is the second with one change.

| Noisy neighbours | Announced: median, p99, worst | Heard: median, p99, worst | Over 400 | Refused in time | Elections | Messages a tick |
|---|---|---|---|---|---|---|
| The longer grace | 336, 367, 401 | 339, 396, 418 | 58 | 2 of 122,402 | | |
| **Always 8 ms (kept)** | 312, 347, 372 | 313, 371, 398 | 0 | 0 of 15,060 | 155 | 689 |
| An election counts as recent for 0.5 s, not 3 | 312, 340, 358 | 313, 371, 398 | 0 | 0 | 203 | 693 |
| That, and followers campaign after 31 ms, not 40 | 312, 333, 348 | 313, 371, 398 | 0 | 0 | 206 | 691 |
| A lot's third lane asks both followers | 312, 344, 377 | 313, 371, 398 | 0 | 1 | 157 | 709 |
| A lane asks another replica after 16 ms, not 28 | 312, 348, 374 | 313, 371, 398 | 0 | 0 | 157 | 687 |
| A lane asks for a halo after 5 ms, not 12 | 312, 344, 375 | 313, 371, 398 | 0 | 1 | 158 | 689 |
| Single stalls do not count against a leader | 312, 346, 373 | 313, 372, 398 | 0 | 0 | 159 | 690 |

| Rented machines | Announced | Heard | Over 400 | Refused in time | Elections | Messages a tick |
|---|---|---|---|---|---|---|
| The longer grace | 331, 352, 376 | 337, 373, 395 | 0 | 1 of 122,304 | | |
| **Always 8 ms (kept)** | 313, 341, 355 | 316, 355, 376 | 0 | 0 of 15,207 | 38 | 694 |
| Recent for 0.5 s | 313, 341, 355 | 316, 355, 376 | 0 | 0 | 38 | 694 |
| That, and 31 ms | 313, 340, 355 | 316, 355, 376 | 0 | 0 | 41 | 697 |
| Both followers | 313, 339, 355 | 316, 353, 376 | 0 | 1 | 39 | 718 |
| Another replica after 16 ms | 313, 337, 355 | 317, 350, 370 | 0 | 0 | 38 | 698 |
| A halo after 5 ms | 313, 339, 355 | 316, 353, 376 | 0 | 0 | 38 | 708 |
| Single stalls do not count | 313, 340, 355 | 316, 355, 376 | 0 | 0 | 43 | 693 |

Only the fixed grace is kept.

- To ask two followers, or for halos sooner, gains 2 to 3 ms at the 99th percentile for up to 3.5% more messages, and nothing at the worst. The guess that the shared follower makes ticks late was wrong here.
- At a full house the median seal comes after 316 ms, so with a patience of 16 ms half of all pulls would be doubled. The patience would have to be learned.
- The two changes to elections take 14 and 24 ms off the worst announcement, and are the next thing to build. They were not tried in overload, or with every replica slow,
  which is what the back-off is for. An untried way to keep both: forget the back-off once a new leader has been punctual for 250 ms.

## What the longer grace had hidden

Without it, `busy_gates_bring_every_input_that_was_in_time_to_its_seal` failed: 15 inputs of 11,810 were refused in their window, and the guard allows 11.
The guess was that they had lain unread in a socket until the seal. A list of when each was read showed that all but one had been read 4 to 7 ms *before* the window closed.

After a stall a gate first sent the batch left over from before it. That began a new gap of 4 ms between batches, so all that it then read was held, and met the next stall.
The gap now runs from when a batch was due, and not from when it left.

## On real processes

d93a9992 ran in turn with d39c311a, three times each ([extracts](../benchmarks/runs/in-turn-with-the-release.json)). It has the cheaper gates and the changes for slow disks too, so this is not the grace by itself.
With noisy neighbours the median fell from 343 ms to 314, and late ticks from 3, 0 and 5 to none. **Acceptance in the worst band of delay fell too:** from 99.65, 99.87 and 99.91% to 99.27, 99.71 and 99.54.
Earlier runs with 1,800 players had shown no such cost. So a slow gate's inputs still need another way to the seal.

## Not known

On real processes 99.7 to 99.9% were accepted from 250 to 300 ms away, with the longer grace or without. These shows do not reproduce that. They lack the scenario's `lag` cue,
after which players cannot stamp ahead until they have proved that they are far. That was tried next, and was [a third of the cause](inputs-at-a-stalled-gate.md).
