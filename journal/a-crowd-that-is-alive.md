# A crowd that is alive

The pit was solid and fast, but a crystal: ψ6 was 0.88, nobody could leave it, 400 shoves moved those 8 m ahead by
half a centimetre, and surfers stood on heads. Two prototypes, one with discs and one with shoulders that turn, arrived
at the same rules. Shoulders bought only margin, for a third more time, so we built on discs. The rules are in
[docs/physics.md](../docs/physics.md), and today's figures in [docs/crowd.md](../docs/crowd.md). They replace most of
[effort, giving way and jostling](effort-giving-way-and-jostling.md).

Tuning was done on a copy of the crate whose constants came from the environment, by hand and with a small evolution
strategy. The other constants moved between the tables below, so compare within a table only. The losers were not committed.

## Scripted players flattered us

The first version (3e2705c) passed every test. Then we put the bots' own steering on it, which aims at a far point from a
view that is a quarter of a second old.

| With bots | First version | Now | What changed |
|---|---|---|---|
| A gate with square posts, calm, a second | 0.57 | 1.03 | Corner correction. Those who missed the gate stood facing its posts, and the rest queued behind them. |
| The slowest who walks along the barrier, m in 30 s | 1.0 | 7.5 | Going the crowd's way put nobody at odds, so nobody slid. To a walker, those who press now count as having arrived. |
| Density inside a mosh pit | 5.0 | 3.9 | Bots run at 2.5 m/s, which counted as only partly wild. Runners also make some way for each other. |

Teaching the bots to find gates would have hidden the first of these, and left players with it.

## Ploughing against open pits

People step out of a runner's way, or no mosh pit stays open. That also lets one runner through.

| Tried | The best of 20 sprinters, m in 10 s | The circle pit |
|---|---|---|
| Runners claim less when squeezed | not measured; they left the pit faster, not slower | no better |
| Half as much way for anyone who comes from behind | 7.1 to 8.4 | mostly holds |
| A fifth as much | 4.5 | its stage side closes |
| Less way only for one from right behind, by the cosine to the fourth (kept) | 5.7 | holds, with enough runners |

The first gauge said 13 m, and would not go under 8 whatever we did. It took the pit for a half disc, and so counted empty floor.

## The sway against the wave

Both come from stepping along with the crowd. Stepping along less to the side than to and fro keeps the wave and shrinks the eddies.

| Step along, aside | Sway, rms | People who sway alike | Wave |
|---|---|---|---|
| 1.2, 1.05 | 58 cm | 865 | 17 cm |
| 1.2, 1.05, fading sooner with speed | 37 | 297 | 11 |
| 1.1, 1.0 | 37 | 259 | 16 |
| 1.16, 0.92, with a stronger lunge (kept) | 44 | 490 | 21 |

In the rehearsal, following fixed groups for 45 s gave a period of 39 s: a group disperses, and one had leavers in it. Following
whoever is in a fixed square gave 21 s from the same run, and that is what `measure.py` does.

## What did not help

- More friction, or leaning only while standing still, did not make a keen crowd denser at a gate.
- Less jostle for the keen did not slow them there. Hauling past each other with 80% of their wish did: from 1.35 a second to 1.25.
- Stiffer bodies did not lower the overlap of two crowds that collide. Bracing harder did, from 8.3 cm to 7.
- Letting runners keep a share of their pace among others took that overlap to 13 cm. They keep a fixed speed instead.

## A line of people round the pit

A lot's halo and rim followed its rectangle, so 300 in a line round the pit made one owner predict nearly all 20,000. Cutting
such an island would break the rule that only a large one is cut. So a lane now keeps only those who are near one of its
bodies, and predicts no more of them than it has of its own, or 400: 1,632 bodies in that case. It is still *sent* the whole rectangle.

## Scripted players beside real bots

The last column is from one run of `scenarios/living-pit.toml`, with 4,150 bots, under an earlier version of the rules.

| | Held to | A pit of 9,000, scripted | Bots, a pit of 4,000 |
|---|---|---|---|
| Hexagonal order ψ6, where 1 is a crystal | at most 0.7 | 0.58 | 0.60 |
| People a square metre at the front: all, half and a fifth of the effort | under 7.5 at a fifth | 10.1, 8.6, 7.2 | 9.8 at all |
| ... 30 s after easing off | under 7.5 | 7.1 | 6.7 |
| The slowest who walks out gains, in 30 s | 5 m | 7.9 m | 6.5 m |
| The median who walks out; who runs | under 0.4; 0.5 m/s | 0.35; 0.44 | |
| The best of 20 sprinters gets in, in 10 s | under 7 m | 6.0 m | |
| A gate of 0.5 m passes, calm; keen: crowds of 75 to 300, pens and lanes | 1 to 1.3 a second | 1.04 to 1.21; 1.07 to 1.22 | 1.02; 1.04 |
| Each further metre of door, calm; keen | about 2 a second | 1.8; 2.1 | |
| 400 shove, and 30 who are 8 m ahead move; one shoves | 10 cm; a third of that | 17 cm; 0.2 cm | |
| Sway of 150 people, rms; its period | decimetres; 10 to 30 s | 41 cm; 19 s | 32 cm; 21 s |
| People whose sway is at least half alike | hundreds | 650 | |
| Density inside a mosh pit; a circle pit, of 150 each | under 5 | 4.6; 1.0 | 3.9; 2.2 |
| Overlap p99 as two crowds collide | 8 cm | 6.5 cm in the worst tick | 5.2 cm (`stampede.toml`) |
| Surfers who let go are all on their feet after | 5 s | 1.8 s | 1.4 s |
