# The shape of a venue

A venue was a flat floor and boxes on it. Users model theirs in Blender, with stairs, ramps, round walls and roofs. [venues.md](../docs/venues.md) says what we built.

## Slabs, not a height map

| | For | Against |
|---|---|---|
| A height map | One look-up a body | At 10 cm the amphitheatre is a million cells, and a 30 km pier cannot be had. A slanting wall is a saw. |
| The scene's triangles, through `parry3d` | Nothing to bake | The step would need a library's floats to be the same everywhere, and roofs would still have to be told from floors. |
| **Convex slabs** | Exact walls; a block is one, so there is one code path; 59 kB for the amphitheatre | A body on the tiers costs five times one on a plain floor |

Only the last was built. The first two rows are arithmetic and reasoning.

A body used to stand on the highest thing that its disc touched, which on stairs is a riser above the floor at its place. Standing on what is under the centre alone
blocks a broad body on short treads. It now stands on what is under its centre, but no more than 8 cm below anything that it touches. It follows the
ground down by up to a step, or it would be in the air all the way down a flight.

The best of 150 ticks, on a busy computer, so roughly:

| | Before | At first | Now |
|---|---|---|---|
| 8,000 wander on a plain floor | 1.00 ms | 1.36 ms | 1.02 ms |
| 8,000 press on a stage | 1.21 ms | 1.53 ms | 1.40 ms |
| 5,000 wander on the amphitheatre's tiers | | 5.1 ms | 3.6 ms |
| The same with the tiers taken away | | 0.82 ms | 0.70 ms |

Counted by callgrind, the first two scenes together, with their scripts, take 10.09 billion instructions against 10.01 before. Two thirds of the first loss was a chain of iterators that every body paid for. We blamed the rest on following the ground down, wrongly:
a function of `act` had grown by one test and was no longer inlined. On the tiers, one look at each slab for a move that meets no wall took the place of three.

## Telling a roof from a floor

The importer cuts the plan along the scene's own edges, so that each cell has one stack of surfaces, and then joins the surfaces that have headroom into regions, as Recast does with voxels.
The hard question is whether a floor with something 2 m above it is in a room or inside a stage. Each of these was wrong alone:

- **Count the faces above it, up less down.** A roof of one skin counts like the lid of a box, and one that faces down cancels a box under it.
- **Is it sealed off from the sky?** So is a hall with no door, and so is the top of a stage in that hall.
- **Look around, and see whether the walls face away.** Where two boxes touch, the ray met the neighbour's face half the time, and every high tier of the amphitheatre was taken for a roof.

It now uses all three, prefers the face that agrees with the lid where two coincide, and lets air in from any open floor that a region looks down on. A test crosses four kinds of roof with four kinds of wall.
Boxes that stand 5 mm apart were the other surprise: the floor at the bottom of the slit joined the outside to the inside, so slits are closed first.

## A terrain travels once

The notice holds the venue twice and goes to every part about twice a second, and a checkpoint with a third copy is logged each second. With 59 kB and 500 parts
that would be over 100 MB a second from three replicas. We could have named every venue by a hash and staged it on all parts before the change, which lets a terrain be swapped
in a show, but puts a fetch that can fail in front of every lane, replay and restore. We fixed the terrain for the life of a world, like its size, and leave it out of all that repeats.
Indexing the amphitheatre takes 3 ms, once in each process. Taking a change to it takes 6 µs.

On real processes, 200 players wandered a hillside of 46,245 slabs (874 kB) while a barrier was added each second, ten times. No tick was late, and the worst was final
at 319 ms. An earlier run of the same, on an overloaded computer, was void: its bots fell 0.8 s behind, and one tick, before the first change, was final at 411 ms.

The price is that a new terrain needs a new world. And blocks still travel in every notice, as they did.

## Zones

A closed zone is a wall of endless height for the roles that it does not admit, in the same list as the blocks. So nothing new can leak: the test that rushes the stage
gets surfers onto it without the zone, and nobody with it. Acting reads no ground, so a body carries one bit, set by its last move, that says it is in a calm zone.
