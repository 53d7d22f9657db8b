# Where a player's bytes go

## The problem

At the peak of a full house fleets send a player a mean of 191 to 194 kbit/s, and the target is 185. Over `full-house.toml` the target is 170, and a fleet's run, which was void for its bots' stalls, had 158 before this page's changes.

**They save 5.3 kbit/s. That would leave a fleet at about 187, so the peak's target is probably still missed.** No fleet has run them.

## The parts

`cargo bench -p quayside-gate --bench whole_crowd -- bill` has 40,000 bodies with real physics, one real gate, and 16 sessions from 18 to 245 ms away that lose 0.5%. Time is virtual.

| kbit/s at the peak | Before | Now | Floor | The floor is |
|---|---|---|---|---|
| Keys and deltas of the far crowd | 111.3 | 108.8 | about 101 | The best model below, at the present error, with deeds and checksums |
| Frames | 40.3 | 39.5 | 35 | [The fields' entropy](confirmed-frames.md#the-distance-from-the-limits) |
| Packets' headers | 21.7 | 21.7 | 17.3 | One packet a tick. The other 7.7 a second have no frame |
| Answers | 5.5 | 4.1 | 2.6 | No answer is repeated |
| The crowd's headings | 3.0 | 2.3 | 2.3 | |
| Bends and the fine layer | 1.7 | 1.7 | 1.2 | No heading or checksum |
| Pongs | 0.5 | 0.5 | 0.5 | |
| **All** | **183.9** | **178.6** | **160** | |
| The same in `show` | 169.2 | 165.0 | | |

Fleets are about 8 above the benchmark. It has no partner, no lag and no changes of gate. By arithmetic cover, the partner's pongs, more lone answers, the lag and newcomers make 6 of those. Fleets' records do not tell them apart.

## What was changed

The first and last rows change different lines of the table, so one run gave both. The first two share the line of answers, and are split by arithmetic.

| By itself | kbit/s | Price |
|---|---|---|
| A header of 2 bytes and not 5 for answers, frames, the crowd and samples on seat 0 | -2.3 | A second header for clients to read |
| An accepted answer's tick goes in its code | -0.6 | |
| Cells of 65.6 cm and not 62.5, in a crowd of over 30,000 | -2.5 | Error p99 39.8 to 41.4 cm, and the median 19.4 to 20.3 |

Smaller crowds keep their cells, as they would save little, and those that mosh are nearer to the guard's 45 cm. So does the broadcast, whose stored clips must go on as they began.

Nobody's processor time was measured. A gate and a client have one more branch for each message, and a delta takes 1% fewer binary decisions.

## The far crowd's code, again

We modelled moves alone on 25 s of the benchmark's `peak`, with ideal code lengths, counts that are carried as the real ones are, and the client's way of drawing.

| | kbit/s | Error: median, p99, cm | Decisions for a body |
|---|---|---|---|
| Squares of 62.5 cm, and the present model | 106.1 | 19.5, 40.0 | 3.55 |
| The same, with counts that are never forgotten | 104.0 | | |
| Squares of 64 cm | 104.7 | 19.9, 40.7 | 3.53 |
| **Squares of 65.6 cm** | **103.5** | **20.4, 41.6** | 3.51 |
| Squares of 62.5 cm, a move's rank around a fitted linear guess | 108.7 | 19.5, 40.0 | 2.76 |
| Hexagons 72 cm across, the present model on skewed axes | 109.7 | 20.7, 40.3 | 3.62 |
| Hexagons, the row and then the place in it | 103.9 | the same | 3.52 |
| Hexagons, ranks around a guess with guessed weights | 108.3 | the same | 3.11 |
| Hexagons, contexts folded by their twelve symmetries | 102.4 to 103.3 | the same | 2.79 |
| Hexagons, ranks around a fitted guess, in four to eight contexts | 101.9 | the same | 2.72 |
| With a third earlier move | 100.2 | the same | 2.65 |
| With the neighbours' moves too | 98.3 | the same | 2.58 |

The fitted rows are flattered: their weights were learnt on this crowd, and cost no bits. With weights that did not suit it, ranks were worse than the present model. The pit's weights sum to 0.2 to 0.6, so it is a mistake to expect a swaying body to go on as it did.

**Hexagons are worth 3 to 4 kbit/s, and were not built.** By the median error they lie on the same line as larger squares, and gain only in the tail. So over squares of 65.6 cm they would gain about 1 kbit/s and 1.3 cm at p99, or 3 kbit/s at the same p99.
Stored clips hold squares, so both kinds of cell and both models would stay for good. A third move needs a longer history than holdings can name, and the neighbours' moves need a search for each body.

Drawing differently gained little. Pulling a swaying body less towards its last place takes 0.3 cm off the p99 and adds as much to the median. A curve through the last three places makes both worse.

## What is left

- **Packets with no frame,** 4.4 kbit/s, are the largest slack that costs no accuracy. They are there for the guard on acknowledgements.
- **With 100,000 a fleet sent a mean of 255 kbit/s, and showed 70% of the crowd.** The benchmark's players need 190 to 240. That run's median tick was final after 586 ms, so we think that partners covered nearly every tick, which leaves a gate 197 kbit/s. It was not traced.
- **A gate's memory** is mostly 256 final ticks at 42 bytes a body, by arithmetic. Letting go of the scenes of old ones would save 16 of those, if a body could be found in the index without them. Not built.
