# Runs of the simulator

The long hunts with [the simulator](../../docs/simulator.md), and how readily it found planted bugs.

## A hundred thousand seeds

Seeds 10,000 to 110,000 have been played twice: 45 million ticks, 253 million accepted inputs and 539,000 faults each time. No final state was ever wrong.

| On | Failed | How |
|---|---|---|
| 3dcafc0 | 7 | One input whose answer a leaving client lost (P3); one recovery of 2.5 s (P7); five shows that had not got over their faults 20 s later (P10) |
| 7c19d4f, with those mended | 4 | In a long replay from an old checkpoint, lanes that waited for each other were taken for slow and replaced, again and again (P10) |

Later, 49,500 seeds were played on 893a1ac, of which one was [slow to catch up](../hunting-with-the-simulator.md) (P10), and 91,840 on 5632b68, which all passed. So did 18,000 on b3786de, with followers that commit among themselves.
That is about 360,000 shows, each with `hunt FIRST END`. All twelve seeds are in `crates/simulator/src/tests/seeds.rs`. Each change deals every seed anew, so a few in 100,000 may well still fail.

## Planted bugs

`tools/plant_bugs.py` patches a scratch copy under `target/`, and fails if a patch no longer applies or a bug is missed.
`--check` only tries the patches. Which seeds find a bug changes with every change to the system. [A later run](../shows-that-mix-features.md#planted-bugs) has ten more.

| Bug | First seed | Seeds of 1,000 | Mostly as |
|---|---|---|---|
| Followers acknowledge before they sync | 0 | 999 | P1 |
| A halo half as deep as a tick can reach | 17 | 13 | P8 |
| Gates hear a deposed owner | 5 | 162 | P6 |
| An old disk votes | 27 | 69 | P6 |
| No check for duplicates | 0 | 999 | P2 |
| A tick is summed under two plans | 0 | 1,000 | P5 |
| A lane never goes back for a neighbour | 46 | at least 9 | P10 |
| An input is accepted for the tick just sealed | 5 | 447 | a panic of the shard's own |
| A checkpoint is kept on one disk | 96 | at least 10 | P10 |
| Followers tell each other before they sync | 0 | 969 | P5 |
| No input is put at its own tick in a frame | 0 | 50 of 50 | P2 |
| A frame gets only sealed inputs | 0 | 47 of 50 | P2 |
| A follower counts what was acknowledged in an earlier term | 26 | 12 | P5 |

The first nine were played on f0b0fcb. There two were found by one seed each, and a few changes later the lane that never goes back was missed. So the bare sieges were added,
and the rows with "at least" count only those 20 seeds. The two about frames came with the check of rollback, and were played on 50 seeds. The other two came with the check of what replicas hand out, and the very last was missed until there were schisms.
