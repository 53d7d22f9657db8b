# Two floors over one spot

Every solid reached the ground. So the importer gave a balcony with stairs the whole of its spot, and nobody could go under it. [venues.md](../docs/venues.md#two-floors-over-one-spot) says what we built.

## One rule

A solid has a level underside. If that is 1.85 m or more over a body's feet, the solid is not there for that body. Otherwise it is what it always was. Walls, floors, sliding and easing needed one comparison in a filter
that they shared. Contacts were in three dimensions already, so halos and islands did not change.

The danger is that something overhead becomes a wall while the body is under it, as easing would then lift the body out through the top. Two things prevent that: rising stops at the ceiling, and a step with no headroom is refused.

| Choice | We took | Not | Why |
|---|---|---|---|
| A body's height | One for all | Its own, as it is now | A speck would walk under a table and grow into it, and a surfer would stand up into a ceiling. The price is that a short body stops up to 42 cm under one. |
| A ceiling that slopes | Level strips, 10 cm apart | A plane | A plane becomes a wall with the body's centre inside it. A strip has an edge to slide along. |
| Many raised blocks | Scanned, as zones are | In the tree of piles | The tree and the burying of blocks assume that higher hides lower. A change may put only 16 near one place anyway. |
| Stored form | The old bytes where there is one floor | New fields | A recorded call keeps a hash of them, by which a retry is known across an upgrade. |
| Distance for the nearest | With height only if the venue has an underside | Always | Jumpers and surfers would change everyone's nearest in the Plaza, and each search would read another column. |

Only what we took was built. The rest is reasoning.

## The importer

It already found every ledge with headroom, and then kept one for each cell. Keeping those with a way up was the small part. The rest had leant on there being one floor:

- A railing upstairs is a narrow ledge over a good floor, so it was a roof, and only drawn. In a scene with storeys, whatever is over a cell's top floor is now a wall with an underside.
- A fence or a stage under the balcony was the lowest ledge, and would have made a wall or a hole in it. Narrow floors are now trimmed by ledge, not by cell.
- A wall of no thickness reached the sky. It now ends at the floor above.

We first took the side of a railing for such a wall too, which made it 5 cm thicker. Only the TypeScript client's test saw that, as the importer's own tests round to half a metre.
The amphitheatre bakes to the same bytes as before.

## What one floor pays

`quayside bench step`, without LTO, on a busy computer:

| | Before | After |
|---|---|---|
| Instructions for 1,500 bodies, with their scripts, by cachegrind | 1,870 million | 1,883 million (+0.7%) |
| 8,000 bodies, both programs sharing one core, twice | 1.356, 1.268 ms | 1.378, 1.270 ms |
| 8,000 bodies, in turn, 14 times: least and median | 0.94, 1.01 ms | 0.99, 1.16 ms |
| The same in the other order | 0.95, 1.07 ms | 1.00, 1.24 ms |

The last two rows look like a loss of 5 to 15%, and we could not find it. One program's own runs differ by up to a half, the kernels execute the very same instructions, and in a profile of the second row only the ground's functions grew,
by under 1% of the step. It should be timed again on a quiet computer.

A gate's scan is inlined twice, with the column of heights and without, so one floor pays one test for each scan and none for each body.
The gate's `fan_out` bench, with 1,000 players at a full house, sends the same bytes. Frames took 88, 92, 99 and 132 µs a player-second before, and 85, 96, 111 and 116 after.
That shows no loss, but could hide a small one, and the two builds' profiles were not the same.

## On a cluster

`scenarios/balcony.toml` on four nodes: 705 players for 45 s, with a machine killed. No tick was late and all 36 guards held. Replay in 2, 37 and 200 pieces gave the same digest.
In the exported history 42 bodies had gone upstairs and 39 down. Under the ceiling of 3.3 m no feet rose over 1.36 m. The closed lounge upstairs held nobody, while the floor under it held 9,142 body-ticks.
Players were shown 99.85% of their true final nearest.

## Left

Headcounts for landing at first [had no height](bugs/bug-two-floors-counted-as-one.md).

A gate at first asked the venue that it knew of, so two gates could choose different nearest for the few ticks around the building of a first deck. Each announcement now says, in one byte, whether its tick has ceilings.

## The details, as built

The manual gives only what a user needs of this. These are the full rules, with their corner cases.

**Two floors over one spot** ([the manual](../docs/venues.md))

A block with an `underside` is a deck, and an imported balcony with a way up becomes one. Both numbers count from 0:

```toml
size = [40, 30]
blocks = [{ rect = [0, 20, 40, 30], underside = 3.3, height = 3.6 }]

[zones]
arcade = [0, 20, 40, 30]
balcony = { rect = [0, 20, 40, 30], heights = [3.6] }
```

| | |
|---|---|
| Passing under | Any body passes under what is 1.85 m above its feet. What is lower is a wall, and so is a step with less than that over it. |
| Ceilings | Feet rise to 1.94 m below an underside and no further, whatever the body's build or pose. So surfing needs a ceiling of about 4 m. |
| Joiners | They land on the lowest floor that is open to them, or that their zone's `heights` hold. Each floor has its own room. One who joins beside a friend lands on the friend's floor if their area holds it and it has room within 24 m. An area without `heights` holds every floor. |
| Contact | Nobody touches, shoves or lifts anyone through a floor, however thin. |
| The nearest | If any block or slab has an underside, the distance by which a player's neighbours are chosen counts height. Otherwise it is measured on the ground, as a spectator's always is. |
| `venue floor` | Where there are several, it prints the highest and then all: `{"floor":3.6,"floors":[0.0,3.6]}`. |

balcony.rs models a hall with a balcony, and balcony.toml plays a show in it.

    cargo run -p quayside-import --example balcony venues/balcony.glb
    quayside venue import venues/balcony.glb --out venues/balcony.venue
