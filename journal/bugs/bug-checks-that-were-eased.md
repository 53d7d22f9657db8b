# Checks that had been eased

**Found by** an independent reading of every change to a test or a check between e473556d and af424dcd. It listed 25 places, E1 to E25.

**Cause.** Most were made just after a failed run, each with a reason that sounded right. Nothing counted them together, and an expected failure accepted a miss of any size.

## What was put back

| | What had become possible | Now |
|---|---|---|
| E1 | A mistimed intent or join counted as P4, which CI does not judge, if any gate's thread had waited long enough | It breaks P6 again, unless a feeder, or a gate after the script, stood still for 1.4 s. The code that summed the waits is deleted. The five tests of the excuse are replaced by three that give every excuse at once and expect P6 |
| E3 | The headline's worst tick left out the warm-up, which made 403 ms into 386 | `finality_ms` and `last_gate_ms` cover every tick, and the README has 403. The kept reports still have the old `finality_ms`, with the warm-up's worst under `worst_ticks` |
| E9 | Once a performer had come into a full house, a fan could be let in over the capacity unseen | The rehearsal's check and the simulator's oracle fail a fan's first join that ends over the capacity. A player who has had a body is left out, as the log may hold their place, and the ticks do not say so |
| E10 | A killed node's steps went unjudged from its last event on, however long ago | For a second at most |
| E12 | Eight shows shared one allowance for slow repeats | The first show has its own limit of one again. The eight had 0, 0, 1, 0, 0, 0, 0 and 1 |
| E16 | A test of the ceiling had lost its first workload | It plays both |
| E19 | An excused miss counted as showing a known bug | It does not |
| E22 | `test.fails` took any error, and so did the test of the ticks before a switch | The first have passing twins that play the same story, with limits of 5.6, 6.7 and 2.9 s. The second names its answer |
| E24 | Any number of tests could skip themselves | `tools/jobs/skips.py` lists each kind with a count, and any other skip fails the run |

## Open bugs that now have a bound

| | Expected to fail | Passes |
|---|---|---|
| E6 | A gate that is covered throughout, and a change of gate in a full crowd, which had no test | The first draws 90% of the crowd to within 3 m. The second has no bound |
| E7 | A budget of 100 kbit in a cut, and its late cues, which had no test | A cut of 2 s: 105 kbit, and no late cue in 24 shows. One of 9 s: 140 kbit, and one cue in 200 |
| E21 | Every gate loses a third of its time | No tick is over 450 ms, under one in ten is late, and none is late at a player |

**The bound found that bug 148 is far worse than was known.** The tests had only cut for 2 s, and had seen 4% too much. With a cut of 9 s, three shows of 24 sent 121, 122 and 130 kbit, and five had late cues.
So both expected failures use the long cut, and look at 96 shows at most, where the first had looked at 264.

The test of 24 short cuts passes by its deal, as one such show in about a hundred has a late cue. We first let it allow two. An independent review objected that this eased a passing test, so it allows none, as before, and a new deal can still fail it.

## What was not put back

- **E4, two slow gates.** The limit of 3 s is still an expected failure, and 5 s the bound. In 30 shows, 28 had no late tick after 3 s, and one had one at 5.2 s, so the bound too holds only for most deals.
  The cause is a gate and its partner that stall together. Keeping a client from a slow partner would shorten that, but P7's 2 s and P4 need a third way for a final tick, which belongs with the work on the tail.
- **E6's fix,** a smaller share for a partner whose gate is alive, was not tried again. It changes the same sharing of the budget.
- **E19's p99.9.** `far-side.toml` misses p99 only on a slow computer, so demanding that would fail CI on a quick one. P3 and P9 are still not judged there.
- **E15, E17 and E18** stand as they were: a trade at a gate after a stall, an untraced wait of 30 ms in some passes, and tests that knock for 60 s.
