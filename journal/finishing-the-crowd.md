# Finishing the crowd

[The living crowd](a-crowd-that-is-alive.md) left a slow step, a gate whose flow followed the crowd behind it, two tests that had been
loosened to pass, and [wrong answers on random venues](an-attack-on-the-venue.md#what-is-left). Constants were tried on a copy of the crate that read them
from the environment, so the losers were not committed. Others moved between the rows of a table: read them as a story, not as one experiment.

## The step

Pairs were already worked on 8 or 16 at a time. Bodies were not, and a profile put over half of a step in passes over them. Now a `Batch` turns as many bodies
as a vector has lanes into columns, and the legs, aims, sweeps and moves read those. Sines are a short series, as a table would need a gather. The broad phase
slides one vector of slots past another, where it took one slot against eight. Only bodies near walls are still moved one by one.

Old and new code took turns in one process, on a busy machine:

| | Times as fast |
|---|---|
| 8,000 press; with AVX2 alone | 1.41; 1.18 |
| 1,000 press | 1.38 |
| 8,000 wander; riot | 1.52; 1.16 |

We had counted instructions and expected over 2. What is left is mostly gathering pairs and scattering their loads, and chains of square roots and divisions. Splitting the
force into two loops to overlap those chains gained nothing that we could see through the noise. [Against Rapier](../benchmarks/rapier/README.md) it went from 21 to 29 times.

## The gate

Flow rose with the crowd: 1.26, 1.38 and 1.50 a second for 75, 165 and 300. We guessed at stepping along, and at closing up. Of fourteen changes to constants, only a weaker
haul flattened it much. People who converge on a gate want slightly different ways, so they hauled past each other, with a force that grows with the pressure.

| Calm crowds | 75 | 300 | 75 in a lane of 1.2 m, square posts |
|---|---|---|---|
| Before | 1.26 | 1.50 | 0.97 |
| 60% of the haul, everywhere | 1.20 | 1.34 | 0.91 |
| A fifth of it between those who go the same way; a sharper turn toward an opening | 1.10 | 1.11 | 0.92 |
| ... closing up harder, and the haul back once jammed (kept) | 1.10 | 1.19 | 1.04 |

Trying that lane with keen crowds found something worse: **four of 20 locked for good.** Four people stood in an arch from wall to wall, a little short of the posts, all wanting the same way, so nobody
hauled. Turning back those who were blocked left 3 of 100 locked, since these were not yet blocked. The wedged now feel two steps further ahead, and none of 240 locked. With nearby constants one of 120 did.

## The circle pit

Pictures of the failures showed a traffic jam. Runners piled up behind a stumble, a gap opened ahead of them, and the crowd poured in. With 150 that closed 2 of 21 seeds, so we tried cures with 120.

| | Closed or leaking, with 120 |
|---|---|
| Bolder or more timid runners, or a stronger dodge | 1 to 5 of 8, as before |
| Scripted runners cut inside when they are held up | 2 to 3 of 8 |
| Runners swerve round whoever is in their stride | 0 of 8, but they leave a crush at 0.67 m/s |
| ... only at speed, only when not squeezed, or only round those who go their way | 1 to 5 of 6 or 8 |

We kept the swerve, less for someone who comes head on, and made runners push less. It is also less between two runners: in full it took a crowd that all runs to 9.2 cm of overlap.
With 150, all of 13 seeds now hold. The players' script is unchanged.

## Surfers, and the wave

Surfers failed to get up because the haul also resisted their rising, and a climb took so long that they were let go at the top. It is now only sideways. All 40 are carried with each of 7 seeds,
and nobody is upright at head height for over 1.8 s.

Two of eight seeds gave a wave of under 10 cm. A longer lunge raised it, but took the overlap of a pit that all shoves to 10.6 cm. A shorter one that squeeze weakens less gives 15 to 23 cm, at 7.4.

## Random venues

| Found | Now |
|---|---|
| A body cut a zone's corner between two ticks. | A body in a solid makes no second substep that would. |
| A new block walled a fan in, inside a closed zone. | Whoever is left to walk out of a zone climbs what they walk into. |
| In some gaps between a zone and a wall, each turned every move into the other. | The move is then tried straight along the wall. |
| A body rose in a block until a way out opened, and fell back. | It keeps that height. |

Then 2,000 fresh sites (`SITES=3000..5000`, before the swerve's last change): none had anyone through a wall or into a zone, five left a body stuck, and in two bodies went through each other.
Those that we traced were in a nook: either a zone's edge shut it, or bodies were eased into it until they were squeezed by 60 kN.

Giving up a way out at 8 kN of squeeze cured that for blocks. For zones, giving it up for a substep or until the squeeze passed still made a heap, and giving it up for good or for 4 s left fans inside an
ordinary zone, since bodies that are eased out often meet with such a force for a moment. We kept none of it. Easing should be a force, which a crowd can resist, and not a move.

## The importer

Faces that cross make cells by the cube of their number. Coarser cells everywhere would spoil the walls, and dropping the worst node might drop the floor. So the exact partition has a budget, and
past it only cells under many surfaces are left a metre wide, and named. 400 huge triangles went from over a minute to 1.7 s, and 2,000 take 2.3.

## Each behaviour in detail

An upright capsule of 0.14 to 0.21 m radius, 1.52 to 1.94 m and 50 to 98 kg, all drawn from its id. The sizes vary
so widely because like discs freeze into a crystal. Its whole state is 56 bytes of integers. They include a running
hash of its inputs, so that losing, doubling or moving even an input that does nothing changes the digest.

| What | How it works |
|---|---|
| Legs | Close the gap to the wanted velocity in 0.5 s, at no more than 2.7 m/s². The top pace is 4 m/s. |
| Room | A body keeps a fifth of its radius free about it, as with its arms, at 3.5 kN/m. That is soft, so density follows pressure. It is not drawn and is not overlap, but those who press on it are in one island. |
| Contact | The capsules themselves add `2e8 d⁴` newtons at `d` metres of overlap. They spring back slowly, have a little friction, and brace against a fast collision. |
| Squeeze | Half the sum of the forces on a body. Effort fades with it: to nothing at 470 N for a walker, and at 1,500 N for someone who presses. |
| Stride | The ground that a body covers in the next 0.6 s. Effort fades as others get into it, most for those who go the same way. So walking slows with density, and people queue. |
| Press | Keeps a few newtons of effort whoever is in the way. They add up from a pit's rim to its front. |
| Squeezing past | Between neighbours who want different ways, friction works toward the slide that both want. It grows with the crush, so it works at the barrier too, and is limited to under 0.5 m/s. Two who go the same way queue instead, until they are jammed. |
| Making way | People step sideways out of a runner's stride, which holds a mosh pit open. They hardly do for one who comes from right behind, who so cannot plough in. A runner swerves round those who are not coming head on. |
| Balance | Someone who is packed in steps along when the crowd moves, and then back toward where they stood. That carries waves, and makes the sway. |
| Jostle | Whoever is stuck pushes this way and that. This breaks the arches that would block a gate. |
| Corners | Whoever meets a wall within a metre of an opening makes for the opening. A walker who is pinned against a wall peels off it. Whoever is wedged beside an opening now and then turns back. |
| Jump | 0.21 m. One that is asked for just before landing is made on landing. The legs keep steering during a hop. |
| Shove | Up to 550 N for 0.2 s, on whoever is ahead within 0.2 m of the chest. The next can follow after 0.4 s. Every 4 s a packed body can also throw its weight into one. |
| Surf | Those within reach lift the body, each taking at most 30% of its weight. Over their heads it lies back and is carried at up to 1 m/s. Whoever has found no room to lie down after 2.4 s, or 0.8 s over the shoulders, is let go. An upright body parts the heads under it like a wedge. |
| Walls | Hard. A move that would end in one slides along it, or is not made. A low step is stepped onto. |

Three rules keep a crush from breaking the solver. A *speck* is a body that has shrunk, or not yet grown, to under 6 cm of radius.

| | |
|---|---|
| Heaps | Bodies that overlap deeply part at a limited speed. Whoever is squeezed by over 6 kN shrinks, and grows again as there is room. |
| Specks | Nobody may cross a speck. In each tick a line parts it from each neighbour, and both keep to their side. |
| Throngs | Nobody moves toward a tight cluster of over 24 small bodies. So a nook fills and takes no more, which bounds each body's contacts. |

Whoever a block is built on becomes a speck, and is eased out by the nearest free side, or else by its top. Venues has the same for closed zones.
