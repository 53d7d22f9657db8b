# Islands in a thick crowd had newcomers on other nodes (partly open)

**Who found it.** `check`, once it [judged the guard strictly again](bug-u50-u53-what-check-waived.md). `chaos.toml --nodes 8` had 64.9% of bodies on one node with all of their island, against 95.
We read the measure against the guard's words, found no departure, and left it alone.

**Cause.** A pit of 3,000 takes a quarter of a minute to pack, and has several islands of hundreds all that time. They trade members in every tick, and a plan takes nine. Any cut through that crowd soon has one across it.

**Fix.** No cut is laid through [a throng](../../docs/placement.md#throngs) that one node can step. Three things came with that:

- The cutter passed a heavy placement unit from lot to lot, as it weighs only a share there. Two lots now trade their ground instead.
- Joiners went to the lot whose cell they landed in, which a throng overhangs. It now has a landing of its own.
- A node may be too slow for a throng. If that closes the doors, throngs are cut as before for a minute.

## What was tried

Whole by heir in %, and handoffs a second, in `examples/placement.rs` with seed 31:

| | gig | brink | crossing | idle | throng |
|---|---|---|---|---|---|
| Before | 44, 6,297 | 36, 4,866 | 75, 1,453 | 78, 3,552 | 76, 5,194 |
| Cuts along the valleys of a smoothed field of islands' sizes, in regions of up to 3,000 | 99.9, 2,776 | 68, 3,826 | | | |
| The same, up to 3,300 | 99.9, 2,776 | 73, 2,691 | | | |
| The same, up to 4,500 | | | 98, 677 | 72, 13,886 | 73, 15,974 |
| **All of a throng or none, up to 4,500** | 100, 38 | 100, 27 | 98.5, 901 | 78, 3,552 | 76, 5,260 |

We expected a well chosen cut to be enough. But with 300 of `brink`'s 3,600 left out, a quarter of the share is lost.

`chaos.toml --nodes 8 --players-per-connection 200` could be run only on a computer with four times more work than cores, where the doors were shut for much of the time. One run each:

| Throngs are shared out in overload if | Joined | Whole by heir, % |
|---|---|---|
| Any lot is strained, or lanes are nearly full | 3,000 | 83.5 |
| A lot has been strained for 2 s, or frames fill the venue | | 64.7 |
| That, and a node with slow frames has 40% of a processor | | 62.1 |
| **That, and a node with slow frames is not kept waiting** | 2,869 | 93.1 |
| Never | 2,392 | 99.9 |

The miss of the fourth came between 17 and 24 s, around a paused log leader, and was not traced. The first 40 s again, with 2,175 inside, had 99.9. It needs a run on a quiet computer.

**Cost.** One node steps up to 4,500 bodies, about what a usual lot of a full house comes to with its halo. Its provisional pass is longer, which was not timed. With `bodies_per_node = 1500` that is three usual lots.
Knots that gather and scatter are handed off more: 2,118 a second in `knots`, where it was 191, and 884 in `heap`, where it was 274. `house` has 2,725, where it had 1,948. `chaos.toml` has fewer cuts than it had.

**What is left.** A thick crowd of over 4,500 ([since then](bug-y9-dear-islands-were-cut.md) 7,500) must be cut somewhere. Faster plans do not save it:

| Plans | idle | throng |
|---|---|---|
| Every 6 ticks, holding 9 later | 78 | 76 |
| Every 2, holding 4 later | 83 | 80 |
| Every tick, holding in the next, which no log allows | 92 | 86 |

**Tests.** `all_of_a_lasting_island_is_on_one_node_in_a_thick_crowd`, `islands_are_whole_as_soon_as_a_fault_is_over`, `a_throng_stays_in_its_lot_and_whoever_lands_in_it_is_given_to_that_lot`
and `a_throng_that_is_too_much_for_its_node_is_shared_out`. `all_of_a_lasting_island_is_on_one_node_in_a_thick_crowd_that_no_node_could_step` is expected to fail.

## On quiet cores

`quayside rehearse scenarios/chaos.toml --nodes 8`, three times each in turn, on an idle virtual machine of 32 AMD EPYC cores:

| | e5ef20a8 | 6402eee0 |
|---|---|---|
| Verdict | Fails, for this guard alone | Passes, with 39 guards of 39 |
| With all of their island, nothing excused | 62.5, 51.7, 62.3% | 99.90, 99.92, 99.96% |
| Bodies handed off a second | 1,137, 1,777, 1,745 | 636, 364, 478 |
| Server cores | 3.50, 3.58, 3.53 | 3.67, 3.31, 3.23 |
| Mean age of provisional state, ms | 23.9, 24.2, 24.1 | 29.3, 26.8, 26.4 |
| Mean age of final state, ms | 326.2, 326.2, 326.4 | 331.5, 328.9, 328.2 |
| Finality at p99, ms | 315.6, 315.7, 315.7 | 316.1, 315.4, 315.0 |

So state reaches players about 2.5 ms later. The second build has other fixes too, and its first run had a noisier host.

An earlier run of e5ef20a8 was void, with 35 late ticks unexcused and ten guards missed, on a computer that we took for quiet. Its own report says that the host took 14% of the time, and 52% in the worst second.
