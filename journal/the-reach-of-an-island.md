# The reach of an island

## The problem

With [time enough for large islands](a-pass-in-strips.md), an uneven crowd of 12,000 still had only 83% of its bodies with all of their island. The planner gave an island all who were in or heading for its rectangle,
and gave nobody to one that was *submerged* in a thick crowd. So the islands that change fastest had no margin at all, unless their whole throng fitted a node.

## How it was measured

Placement does not change a crowd's course. So each crowd was stepped once, by the bots' own steering (`bots::dry_run`) or from a real run's log, and its surveys and lasting islands were kept.
A planner could then be tried on seven crowds in ten seconds. Prices were 1.5 µs a body and 0.3 for each pair, times 1.5, or 2.5 for the full house and `idle`. Plans held eight ticks after their surveys: a real run's took six to eight.
The guard was judged as `check` does. The old planner had 81% in `two-tides` that way, and 83% on real processes. `examples/placement.rs` does the same more slowly, for its own crowds.

The uneven crowd has 7,000 who press, jump and walk to another stage, 3,500 who mosh, circle and press, and 1,500 who huddle. The full house is seconds 174 to 200 of its script, when its plaza has drawn together.

## What was tried

A reach spreads from each island, from body to body, and is used up by the gaps between their courses. Links are joined in the order of what is left, as in Kruskal's algorithm, so a cut that must be made falls where it risks least.

| Whole by heir in %, handoffs a second | `two-tides` | Uneven | Full house | `idle`, 6,500 | `throng`, 9,000 |
|---|---|---|---|---|---|
| Rectangles, and throngs of up to 7,500 | 95.8, 1,794 | 81, 1,604 | 93.9, 11,034 | 100, 0 | 70, 6,323 |
| Reach, only for islands of 12 ticks or more, with no throngs | 96.9, 4,446 | 93, 2,645 | 95.0, 19,594 | 74, 11,483 | 71, 10,584 |
| With throngs, and anyone who is alone may join any group | 97.8, 2,755 | 97.2, 2,173 | 97.7, 8,878 | 100, 0 | 78, 6,094 |
| For islands of any age | 99.6, 2,822 | 99.6, 2,062 | 99.4, 8,922 | 100, 0 | 85, 5,675 |
| Large groups are joined only by links with much to spare | 99.4, 1,690 | 98.8, 3,352 | 98.3, 9,102 | 100, 0 | 86, 5,609 |
| The same, with no throngs | 98.9, 1,536 | 97.7, 3,543 | 98.3, 9,034 | 91, 9,633 | 86, 5,630 |
| **As built:** no memory, and less reach among those who stand | 98.9, 1,755 | 97.6, 3,339 | 98.1, 9,955 | 100 | 85, 5,596 |

The fourth row is the wholest, but chains a field of huddles into one lot of 7,700 that takes 57 ms all the time.

### Wrong guesses

- **Ages.** The guard asks only about islands that have lasted a second, so we expected to save handoffs by ignoring young ones. But an heir cannot be told from surveys six ticks apart, and it cost up to six points.
- **A memory of large islands,** as `swallowed` had for [bug 94](bugs/bug-94-islands-split-after-a-fault.md). It gained a point in one crowd. But a crowd that had just become a giant island was gathered and scattered for two more seconds, at up to three times the handoffs. Bug 94's tests pass without it.
- **Joining groups of one lot freely,** since that hands nobody off. It gained half a point, and doubled the handoffs: the cutter had only great lumps to balance with.
- **Leaving an eighth of a group's time for growth.** It lost up to four points, and the heaviest lot was as heavy. Lots were being added for a lot that was one island, which no other lot can help. Now they are not.

### A pit that waits

We had judged the full house only after its warm-up. Before that, its pit of 20,000 stands for 20 s on the edge of being one island, with several of thousands that trade members in every tick.
Reach chained those into lumps as large as a node allows, and kept none of them whole. So islands in a throng of over twice the largest group have no reach.

| Seconds 12 to 27 | Whole by heir, % | Handoffs a second | Largest lot |
|---|---|---|---|
| Rectangles, one worker | 33 | 25,366 | 7,006 |
| Reach | 35 | 44,621 | 11,810 |
| No reach there for those who stand | 37 | 24,915 | 10,110 |
| At most 0.6 m there | 35 | 28,290 | 7,566 |
| **None there** | 36 | 19,993 | 6,268 |

The test is `a_full_pit_that_waits_shoulder_to_shoulder_is_not_chained_into_great_lots`.

## Crowds that it was not tuned to

At 1.5 times the prices, before and after both changes. The rule for vast throngs came later, and only the full house has one.

| | Whole by heir, % | Handoffs a second | Lots |
|---|---|---|---|
| 12,000 in three crowds that cross, mosh and jump | 54.8; 94.8 | 6,146; 3,058 | 8.1; 4.0 |
| 12,000 in one crowd that mills, half presses, and walks off | 72.7; 93.6 | 6,163; 7,789 | 6.0; 4.0 |
| 3,500 who press, mosh, jump and circle | 74.4; 100 | 4,509; 254 | 3.7; 4.0 |
| `stampede.toml` | 83.0; 99.9 | 2,031; 390 | 4.8; 4.0 |
| `living-pit.toml` | 99.9; 100 | 606; 389 | 4.2; 4.0 |
| `rowdy-night.toml` | 100; 99.9 | 642; 782 | 4.0; 4.0 |
| A full house, seconds 30 to 200, at 2.5 times | 95.7; 99.4 | 16,406; 10,383 | 34; 18 |

**The first two still miss the guard.** The first has a mosh whose group takes all of three workers' time: with 18 ms for each in place of 16 it has 98.3%, which we left, as it is tuning to that crowd and takes from a frame's slack.
The second is one thick crowd that no node could step. No other setting gained either more than a point.

## What is left

| Whole by heir, % | `two-tides` | Uneven |
|---|---|---|
| At the prices of rented machines | 99.0 | 100 |
| 1.5 times as dear | 98.9 | 97.6 |
| Twice as dear | 94.0 | 92.5 |
| 1.5 times, with one worker (an earlier row's planner) | 86 | 71 |

An island of 3,000 that takes over 60 ms is cut, and so is one of 20 ms on a node with one worker. A thick crowd of over 7,500 that is on the edge of becoming one island has about 85%, where it had 70 to 78, and a pit of 20,000 that stands so has a third.

## Cost

A plan for a full house takes about half as long again: 35 ms against 23, five times a second, in a build with overflow checks on a busy computer. It replaced `approaching` and `swallowed`.
