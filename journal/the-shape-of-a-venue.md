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

## The details, as built

The manual gives only what a user needs of this. These are the full rules, with their corner cases.

**Floors** ([the manual](../docs/venues.md))

Where several surfaces lie over one point, the floors are chosen like this:

1. A surface with less than 1.9 m above it, or inside a closed solid, is out. So a floor may run on under stairs and stages.
2. Of the rest the lowest is taken, so one stands under a roof.
3. So is any higher one that can be walked to from under it or from the largest floor, as a balcony with stairs can. In such a scene, railings, lintels and roofs are solid too.
4. What is left with no floor, or with one too narrow to stand on, is a wall. A platform that is flush with a long, thin wall is still a floor. A wall of no thickness is made 10 cm thick.

**Problems** ([the manual](../docs/venues.md))

Whatever is lost or guessed is printed with its place, and listed under `problems` in the last line:

| Problem | What was done |
|---|---|
| A roof, or an overhang with no way up | Nobody stands on it. In a scene with one floor it is only drawn. |
| An overhang that is too low | Nobody can go under it. |
| A slope of over 40 degrees; a hole in the floor; a floor more than 30 m from the others | It is a wall. |
| A gap between walls of under 42 cm | It is left, and the broadest cannot pass. |
| A crack in a floor of under 15 cm, or between solids of under 4 cm | It is closed. |
| A tangle: so many crossing faces that exact floors would take minutes | Wherever over four surfaces lie over a point, the floor is sampled about once a metre. |
| A sealed place: a floor that nobody can walk out of | It is kept. Land no joiners there. |
| A sealed place whose walls and ceiling have no thickness, and all face in | It is taken for a solid that is inside out. If it is a room, give it a door or thick walls. |
| A name or a property that looks like a zone's, and is not | It has no effect. |
| A texture that is missing, or is not PNG, JPEG or WebP | The mesh is drawn in its plain colour. |
| A file outside the scene's folder | It is baked and not drawn, as scenery is served to anyone. |
| An unknown extension; a node that moves; points or lines; a mesh with damaged data; a bad zone | It is ignored, or baked as it stands. |

It can guess wrongly: a platform that floats with no way up is taken for a roof, which the list of problems says.
A stand whose tiers rise by more than 65 cm needs stairs, or to be a closed solid.

**A zone's rules** ([the manual](../docs/venues.md))

Give the node, its mesh or its material the custom properties (glTF's `extras`) `admits`, such as `performer, pass1`, and `calm`.
Without `admits` a zone is open to all, except that `zone_stage` and its copies, such as `Zone_Stage.001`, admit only performers.
Children that a converter makes of one object, such as `zone_stage_Oak_0`, are parts of their parent's zone.
Any other zone takes no rule from a node above it, and a problem says so.
A zone that stands on an upper floor begins at that floor, and one that is wholly under another floor ends there.
It may reach down through its floor, as an empty's cube does, if it clears the heads of those below. If it does not, it holds there too, and a problem says so of a zone with a rule that hangs in the air.

**Changing it during a show** ([the manual](../docs/venues.md))

Blocks and zones can change at any time: in the console, with `quayside operate add-barrier`, or through the API. There, `GET /api/v1/venue` gives the venue's
file and its `version`, and `PUT /api/v1/venue?version=VERSION` takes the changed file. That replaces the whole venue, so it is refused if it is empty, or if leaving out `zones` or `blocks` would change them. It has no `[baked]` table.
With curl, send it by `--data-binary @FILE`, as `-d` drops line ends.

A block's height counts from 0, not from the floor under it. **The size and the terrain cannot change:** another terrain needs a new world.

**Build what stands still as terrain, and keep blocks for what moves.** The terrain is sent once, but blocks and zones go to every part about twice a second.

**Do not pile them up.** Each block or closed zone within a metre of a body makes it slower to step. A change that would leave more than 16 near one place is refused with status 400,
and long outlines count extra. The venue that a world opens with is not checked, so a very detailed one can make ticks late.

**Leave the crowd a way out.** Whoever a new block or closed zone lands on shrinks to a speck, is moved out by the shortest straight way, and grows again as there is room.

| If | Then |
|---|---|
| A zone has no straight way out | They walk out, climbing any block in their way. Other zones stay closed to them. |
| The way out ends in a small nook | Those in the nook stay small until they leave it. Once it is full the rest queue inside the zone, and after two seconds may walk out by any way. |
| They are caught between a zone's edge and a wall | They can slip out through any gap of 5 cm. With no gap at all, only a steward can move them. |
| After about 30 s they are still in a closed zone, or in a block that a ceiling keeps them from climbing | They are moved, as by a steward, to free ground that they could have walked to. If there is none, they land anywhere that is open to them. |
