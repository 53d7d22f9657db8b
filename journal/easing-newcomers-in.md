# Easing newcomers in

A joiner's place is dealt without knowing where anyone is, so in a pit it lands inside someone. At first it landed
full size and the contact pushed it out. With 300 joins a second into a crush the overlap's p99 was 12 cm against a guard
of 8, and single overlaps were 38.

No softer or harder contact can help, since the overlap is there before any force acts. Nor does a thin body of full
height: it can still land 20 cm inside a chest. Letting bodies down from above would have everyone fall 2 m into an empty
plaza, and onto surfers. Neither was built. But capsules are round below, so **the floor itself is always free**. A
newcomer starts there as a speck, and grows. The count of its age doubles as its size, so a body is still 48 bytes.

Growing by the clock would force a pit to double in two seconds, so growth had to wait for room. Below is the worst tick's
p99 and the deepest overlap, in cm, when 4,000 join 4,000 who press in one tick. These were sweeps, and were not committed.

| Tried | p99 | Deepest | What was wrong |
|---|---|---|---|
| Stop while any contact is over 5.5 cm | 7.6 | 25 | In other scenes, small bodies were seen to go through others |
| The small are firmer; slow by chance; stop at 7 cm | 10.6 | 38 | Several growing together beat the spring's cap of 2,840 N, and forced the grown into each other |
| The spring stiffens on to 11 cm | 8.5 | 11 | Over the guard |
| ... and newcomers' legs are weaker | 8.3 | 11 | Too little gain for taking a player's control |
| Stop at 5.7 cm, no chance | 7.9 | 10 | The front of a pit is always that tight: the last took 72 s, and one in a jumping pit was still small at the end |
| The chance to grow halves with each 8 mm past 4.5 cm (kept) | 7.8 | 10 | The last takes 53 s |

The cap on the spring had been there only to ease joins, and had become the thing that broke them.

The check for passing through a body then caught specks, and was changed to leave out any body that does not reach up to the
other's axis (20 cm), on the belief that they slip beneath a foot. **That belief was wrong.** A later review put the first check
back on `crates/world/src/tests/newcomers.rs`: it caught 4 of 13,800 newcomers, each 3 to 4 cm tall, with both bodies flat on the floor. They
really are trodden on, and go through the sole. For a while the check excused specks under 8 cm. [The kick](#the-kick) ended that.

`scenarios/revolving-door.toml` went from a p99 of 12.8 cm to 5.7, with 7.7 at the deepest. (The machine was too busy for that
run's timings to count.) Eighteen more mixes of riots, runners, circles and surfers had nobody pass through anything. One was
over the guard in its worst tick, at 8.4 cm, and the deepest overlap, among surfers, was 29 cm.

## The kick

We had put the passes down to crushes. Counting them by scene showed that nearly all were among **runners**, at about 1 newcomer in 500,
and while the speck was 1 to 2 cm in radius. A sole meets such a speck from above, so their contact points at the floor and hardly aside.
And a runner covers 5 cm in a substep, half of the distance at which the two first touch.

A spring that acts level, or a least size for a speck, would fling out whoever lands beside an axis, which is the overlap that specks were
made to avoid. Neither was built. What is wanted is only that the two come no closer. So a pair with a newcomer in it gets a second brace,
level with the floor and with no spring: it takes away the closing speed that would bring their axes within 5 cm.

The seven crowded scenes of `crates/world/src/tests/newcomers.rs`, newcomers among 2,000 grown runners, and newcomers in a riot were each played with 60 fresh seeds, by a program that was not kept:

| | Rules 2 | Rules 3, with the kick |
|---|---|---|
| Passes through a body, of 1,041,090 newcomers | 577, of which 549 among runners | **0** |
| Times that an axis came within the smaller body's radius of another, which the check does not count | 1,353 | 68 |
| The same, among those who joined on one spot | 2,277 | 1,721 |
| Overlap in the worst tick at p99, cm, when 4,000 join at once: mean and worst seed | 7.82, 7.91 | 7.82, 7.95 |
| The same, among runners who all join | 7.01, **8.80** | 7.01, **8.80** |
| Until the last of the 4,000 is grown, s: mean and worst seed | 54.6, 70.8 | 55.1, 72.5 |
| A step of 8,000 who press: the fastest of 3,000, on a busy computer, ms | 0.648 | 0.643 |

On 12 other seeds, 10 cm in place of 5 also had no pass, but raised the runners' worst p99 from 7.35 to 7.86 cm. A vector of pairs with no newcomer
skips the kick, and grown crowds get the bits that they got before, so the recorded crowds' bands did not move. The check's excuse is deleted.
Zero in a million is a measurement and not a proof: the brace is a force, and enough force against it would win.

## Growth in detail, and the guards' figures

### A newcomer

A body joins as a speck on the floor, and grows to its build in 64 steps. Everyone is round below, so a
speck is inside nobody, however packed the place is. It slips out from under its neighbours into a gap, and parts
them as it swells. At step `s` its radius is `s/64` of the full one, and the straight part of its height `(s/64)²`.

| Where it is | It grows |
|---|---|
| Touching nobody | 4 steps a tick: grown in about half a second |
| Among others | 1 step a tick: 2 s |
| Pressed deeper than 2.7 cm | half as fast for each centimetre by which its contacts together exceed that |

So it grows only as fast as the crowd makes room, and in a room that cannot hold everyone the last to come stay
small. From its first tick it has its whole mass, takes inputs, pushes and is pushed. Contacts and the overlap guard
use the same shape, which is what `Body::radius` and `Body::height` return. The small are firmer than the grown, or a
crush would push them through each other, and they keep their full distance from walls and edges. A foot that would go over a
speck kicks it aside, until their axes are 5 cm apart. The step of growth is the body's `age`. Players are sent it in eighths, rounded down.

### Against the guards

Each scene takes turns: 22 ticks in which overlaps and trespasses are checked, then nine whose inputs a
prediction lacks. These are the worst 99th percentiles, over the pairs whose solid bodies overlap, in cm (`--lib tests::solidity -- --nocapture`). Nobody
passed through a body, a wall or the floor.

| Scene | Overlap (guard: 8 cm) | Correction (guard: 30 cm) |
|---|---|---|
| 8,000 press; 70% jump, 20% shove, 1% surf; a mosh pit, a circle pit, a barrier, a step | 5.0 | 22 |
| 3,000 in the open all run at random, jump and shove | 4.9 | 28 |
| 3,000 press and ask to shove in every tick | 6.3 | 11 |
| A fifth of 2,000 surf to one spot | 5.1 | 0.7 |
| 8,000 run at one spot of the stage | 6.0 | 0.5 |
| 8,000 walk at it | 4.0 | 0.1 |

Joins are held to the overlap guard in every single tick (`--lib tests::newcomers -- --nocapture`):

| Joins | Worst tick's p99, cm | Deepest, cm | The last is grown after |
|---|---|---|---|
| 1,500 at 300 a second, into 8,000 who press | 4.7 | 6.7 | 11 s |
| 4,000 in one tick, into 4,000 who press | 6.1 | 7.2 | 57 s |
| 1,000 at 900 a second, into 3,000 who press, jump and shove | 6.0 | 8.5 | 34 s |
| 2,800 into an area that holds 560, and press to its middle | 5.8 | 7.3 | 23 s |
| 3,000 runners at 600 a second, among each other | 5.6 | 8.0 | 7 s |
| 300 on one spot | 4.1 | 4.7 | 11 s |
| 1,200 into a closed room of 8 by 8 m | 5.8 | 6.4 | many are still small at 15 s |

So is building on a crowd (`--lib tests::closing -- --nocapture`). A barrier, a tower or a closed zone in a pit of 4,000 leaves the worst tick's p99 under 6 cm, and a crowd that presses off a terrace of 4 m under 7.5.
