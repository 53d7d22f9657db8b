# Keeping islands whole, and cutting the rest

The guard asks that 95% of the bodies in islands that fit a node and have lasted a second be on one node with their
island. A plan takes effect about nine ticks after its survey and holds for six more. Lots must also be compact,
as a lane is sent everyone within about 4 m of its rectangle.

All figures but the rehearsals' are from `crates/cluster/examples/placement.rs`, whose crowds are in
`crates/cluster/src/placement/tests/shows.rs`. The solver changed while this was done, so compare within a table only.

## Contacts alone are too late

The first planner (b73b6e3) kept together those who touched, and joined islands across lots once they had lasted
six ticks. I expected huddles to be easy. Churn gave 93.7%, and the club 63%. One newcomer from across a cut divides
a whole island until the next plan, and a growing island has a newcomer in every tick. Waiting for a contact to
last made no difference (93.4% without, for about as many handoffs), so surveys no longer carry ages.

So the planner looks ahead. Whole share in %, and handoffs a second; seed 11, and seed 12 ranks them alike:

| Who goes with an island | churn | club | knots | heap | mosh | crossing |
|---|---|---|---|---|---|---|
| Nobody | 93.7, 160 | 61.4, 577 | 77.6, 383 | 58.0, 394 | 75.2, 379 | 84.2, 606 |
| Those whose paths pass within 0.6 m of one of its bodies (1d1013c) | 99.9, 355 | 98.4, 233 | 98.7, 197 | 80.5, 780 | 98.7, 7,078 | 98.3, 1,222 |
| Those whose paths enter its rectangle, with a margin that grows with its size (d151b61) | 99.9, 530 | 99.0, 378 | 100, 230 | 97.9, 843 | 93.8, 3,636 | 93.5, 1,231 |

Rectangles won. Pairs miss whoever turns toward a large island, and they won the mosh only by chaining most of the
floor into one lot of 5.5 times the mean. A rectangle is one query for an island, not one for a body.

## Looking ahead thrashes a thick crowd

Two crowds that I added afterwards, one standing at 5.4 a square metre and one milling, are near the threshold at
which contacts percolate. Their islands are fractals that change from survey to survey. For the standing one:

| | Whole, % | Handoffs a second |
|---|---|---|
| Straight cuts that ignore islands | 38.8 | 3 |
| Islands, with no entourage | 45.8 | 6,573 |
| Islands with entourages | 50.6 | 21,631 |
| ... only those that were much the same in three surveys running | 48.9 | 9,734 |
| ... only those not *submerged*: outnumbered by strangers in their own rectangle, at over 2 a square metre | 43.4 | 210 |

Nothing comes near 95%, so the aim there is to spend little. Asking for steadiness cost the club and the knots
a few points and still thrashed; it was a sketch and was not committed. Submerged islands are now left to the cutter (7f05cc6),
with the threshold at 2.5, as 2 cost the mosh 6 points and 3 left 7,747 handoffs. Giving small submerged islands a
small entourage bought 1 or 2 points in an idle crowd for half as many handoffs again, and was dropped.

**Not solved:** the milling crowd (`throng`) is not thick enough to count as submerged, and costs 12,000 to 14,000
handoffs a second among 9,000 bodies for a share of 67 to 70%.

## The cutter

Handoffs a second, and halo bodies for each body; seed 11, with the rectangles above:

| | churn | knots | crossing | heap |
|---|---|---|---|---|
| Cut afresh each time, each lot kept on the side where it is | 1,608, 0.97 | 459, 0.72 | 2,481, 1.17 | 1,694, 1.54 |
| Cuts that stay, no slack | 666, 0.84 | 704, 0.51 | 1,367, 1.10 | 1,020, 1.59 |
| **Cuts that stay, 0.5 m of slack** | 530, 0.85 | 230, 0.61 | 1,231, 1.17 | 843, 1.56 |
| Cuts that stay, 1.5 m of slack | 378, 1.00 | 261, 0.61 | 905, 1.28 | 1,008, 1.69 |

Cutting afresh is what a new director does once, so it is still in the code. It balances better (the largest lot
is 1.0 to 1.1 of the mean, against 1.2) for two or three times the handoffs. Slack that grows with a parcel's size,
and moving cuts only once a second, each gained too little to keep.

## The budget

At first it was a lot's share, which in the club is 400: an island of 1,200 counted as too big for a node, and so
was left out of the guard. That is not true of any node. With a floor of 1,500 the guard covers ten times as many of
the club's bodies, and its halo fell from 1.3 to 0.7 bodies for each body. The price is uneven lots in small shows,
and a lower share wherever a giant forms, as it is counted for longer (82% to 71% in the crush, with pairs).

Every share above is by the heir's age, which was then the guard's reading: see
[what has lasted a second](what-has-lasted-a-second.md), which also undid the choice to leave submerged islands to the cutter.
