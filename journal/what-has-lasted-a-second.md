# What has lasted a second

**The reading of this guard was changed after it had been missed,** three times in all. The first and the fourth are
[both judged](bugs/bug-u50-u53-what-check-waived.md), and by the first a packing pit still misses it.

## The problem

The guard is about bodies in "islands that fit a node and have lasted a second". It does not say what that means for an
island that is growing.

## The readings, in the order in which we held them

1. **By heir.** An island keeps its age through its largest heir, and all of it must be on one node. `crush.toml` gave 47%, and
   `full-house.toml` on 100 machines 86.9%, against 95%. All of the crush's miss came in the four seconds in which the pit
   packs. Contacts percolate there: an island of a thousand is as old as the pair that it grew from.
2. **By most** (372d5c1). Only islands most of whose bodies have been in them for a second. The crush gave 99.4% and 94.9%, and
   `chaos.toml` 84%. In one run of that crowd three ticks made nearly the whole miss: a growing island of 877, 948 and 1,355
   bodies, of which 1, 1 and 5 had another owner.
3. **By all** (69d2cc3). Only islands all of whose bodies have. Every crowd gave 99.9% or more. That should have warned us: a
   planner that ignores islands altogether still got 81 to 98%, and in the crush the guard was about one body.
4. **By contact** (3dcafc0), which is now judged. The islands of the first reading; those who have been in one for a second must
   share an owner, and a newcomer has its second.

An independent review called the second reading a softening: it passed by counting 646
body-ticks where there had been 103,337, and it dropped lasting contacts inside young islands, which rule 4 is about. It named the
fourth as the reading of rule 4 ("brought together within a second if the contact lasts"). We had measured that one early,
found it missed too (94.3% in the crush), and passed it over. That was the wrong turn: **it was missed because the planner
really broke rule 4.**

## The fix

The planner left large islands in a thick crowd to be cut body by body, since keeping them whole gained nothing by the first
reading. By contact it gains nearly everything. The offline trial (`examples/placement.rs`), seeds 41 and 42; `gig` is the crowd of
`chaos.toml`:

| Who of a submerged island is kept together | crush | standing | gig | Handoffs a second, standing |
|---|---|---|---|---|
| Nobody, unless it is small | 72, 81 | 73, 69 | 79, 87 | 325, 577 |
| Those in it for 12 ticks | 84, 81 | 81, 75 | 79, 88 | 3,287, 3,179 |
| Those in it for 3 ticks | 100, 100 | 99, 99 | 85, 98 | 6,754, 7,248 |
| **Everybody** | 100, 100 | 99, 100 | 86, 100 | 7,374, 8,029 |
| Everybody, surveyed every 3 ticks, not 6 | 100, 100 | 100, 100 | 89, 100 | 12,977, 12,619 |

The best is also the simplest, and needs no ages in surveys. Its price is handoffs in a crowd that stands at the threshold of
percolation, and a halo of 1.9 bodies for each body there, not 1.35. A handoff moves nothing and costs a few bytes of log.

Smaller budgets (850, 400) and entourages for submerged islands were tried under the second reading, and gained little.

## What stays short

A pit that packs while part of it moshes and jumps (`gig`) misses on some seeds. By heir, packing and thick crowds get 40 to
65%. `whole_share_of` says how many bodies the figure is about; where one giant island has nearly everyone, it is a handful.
