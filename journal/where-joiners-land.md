# Where joiners land

The control group must name each joiner's place without knowing where anyone is, and an empty area must take 5.6
bodies a square metre, which is 63% of the ground under bodies of the mean radius. Random places that avoid each
other jam at 55%, and avoiding anyone needs the crowd. So each area has a hexagonal lattice and a cursor.

Dealt row by row, a half-empty area would have everyone along one edge. The order is therefore Sobol's sequence over
the lattice padded to powers of two, which visits every place once, is even at any count and for any shape of area,
and needs no table. Places in the padding or in a block are skipped, which is why the state is a cursor and not a
count. No other order was built.

After a full lap the lattice is dealt again, shifted. The first version folded places that were shifted past the far
side back in, and a test found two of them within 5 cm; now they are skipped. The same tests showed that an area of
5 by 4 m, less a body's radius all round, cannot give the broadest bodies their 0.42 m at that density. They overlap
a little, and are eased apart.

## When there is no room

Dealing the lattice again and again makes a pile, whose pairs grow as the square of its size. 6,000 who came through 2 by 1 m put
finality 20 s behind (`scenarios/one-door.toml`), and 4,000 in the same doorway had 683 pairs a body where a pit has 3.

| Option | Why not, or why |
|---|---|
| Let an area take only so many a second | 6,000 through 2 m² take minutes, and a closed pen still fills without bound. Not built. |
| Have the step move a newcomer to free ground | It would reach further than a tick may, and leave its lot's footprint. Not built. |
| Remember only the door's own landings | It cannot tell a crowd that has walked off from one that stands there, or see one that has walked in. Not built. |
| **The director's headcount, and the landings since** | The planner has everyone's place five times a second anyway. Kept. |

We had believed that the door could not know where anyone is. It need not know *exactly*, or repeatably: the place that it picks is
written in the log, so final state stays a function of the log whatever the door went by. The headcount (bodies in each square of 2 m)
rides on a plan, and is taken off before the plan is logged. A new leader has none for a fifth of a second, and so can put one layer of
newcomers on a crowd, who are eased in.

An area has room while a square holds under six to the square metre of its open ground. After that a search spreads from the area over
tiles of half a metre, nearest first, and four to the square metre land there. Whether one tile leads to the next is settled by *walking* a
body there with the step's own code. A plain flood over tiles either misses a 0.5 m gate that lies between two tiles' centres, or leaks
through a slit in a fence, and would have to learn every new kind of wall. The search does 2,048 tiles a tick at most, and is kept.

Whoever finds no ground is not answered, and their gate asks again five times a second. So the door keeps no queue of people who may have
gone away, and it does not promise that the first to wait is the first in.

One run of `one-door.toml`, in a debug build on a busy computer: 6,000 of 6,000 joined, each within 66 ms, and the worst tick was final
after 320 ms. What is left: a square's count does not say on which side of a wall people stand, so a cupboard beside a crush looks full.
