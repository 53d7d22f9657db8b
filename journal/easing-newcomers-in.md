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
back on `tests/newcomers.rs`: it caught 4 of 13,800 newcomers, each 3 to 4 cm tall, with both bodies flat on the floor. They
really are trodden on, and go through the sole. The step is unchanged. The exception is now only for specks under 8 cm, the overlap
that is allowed anyway (`is_underfoot`), and a report's figure counts them.

`scenarios/revolving-door.toml` went from a p99 of 12.8 cm to 5.7, with 7.7 at the deepest. (The machine was too busy for that
run's timings to count.) Eighteen more mixes of riots, runners, circles and surfers had nobody pass through anything. One was
over the guard in its worst tick, at 8.4 cm, and the deepest overlap, among surfers, was 29 cm.
