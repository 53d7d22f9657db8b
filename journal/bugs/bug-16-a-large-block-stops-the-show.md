# Bug 16: a large block or closed zone on a crowd stopped the show (partly open)

**How it showed.** With a block of 2.6 km on 200 walkers, 70 ticks became final in 74 s. Taking it away did not help, nor did a restart, as the ticks with the block were sealed.

**Cause.** Whoever was inside a solid followed each way out to its end, every 2 m, in each substep. Feeling for corners did that about 40 times more.

**Fix,** in version 5 of the rules. A body looks 1.9 m along a way out. When it takes a longer way, the shorter ones stay barred, so it never turns back. As something is built, it sees 32 m of terrain and every block and
zone, which take one lookup. Nobody feels for corners inside a solid. So a move takes a bounded number of lookups, with or without a way out.

Version 4 keeps its bits, but finds blocks and zones along a way with one lookup too, and walks only the part that has terrain. So `upgrade` gets through the ticks on which a world was stuck.

A pile costs too, whatever its size: 256 blocks on 1,500 people took 244 ms a step, and 16 take 8. So the API refuses a change that would leave more than 16 near one place (`Venue::check_change`). A pile that is there may stay, but nothing new goes on it or beside it.
It is refused there and not by the log's state machine, which must go on reading old entries as they were meant.

A crowd that is eased into a nook costs too, as each is then near all the others (see the review). So does one that falls into a well. Now nobody goes further toward a *throng*: over 24 small bodies
within 34 cm on one side (`solver/leeway.rs`). Grown bodies need no count, as a heap shrinks them. Whoever is eased toward a full nook takes another way out, or the top of the block, or in a zone waits. That bounds how many stand on any spot, and so
the halos too, which a limit on each body's neighbours would not: every lot would still be sent the whole nook. 2,000 who were swept into one corner by two zones had at most 24 pairs each, against 3 in a pit.
Of 4,000 who were eased toward 4 m², 245 got in, and a step of them all took 13 to 21 ms on a busy computer, most of it for being inside the zone.

A world may open with a pile, as nested steps are one. A block whose middle is among over 16 others is now found only near where no higher one buries it (`ground/piles.rs`). On a pyramid of a hundred steps a move looks at
no more than 30, and on 300 blocks of one outline at one. Venues with no such pile, and version 4, keep their bits.

Steps of a millimetre bury nothing, nor does a round zone. So where over 32 blocks are near, a move now asks a tree for the few that decide it, such as the deepest wall and the highest floor (`ground/tree.rs`). The index of a pile is made with that tree too.
The edges of an outline are searched by their normals (`ground/outline.rs`), and on fine terrain runs of slabs that are out of reach are passed over. No bit of any step has changed, under either rules. On a busy computer, scaled from 150 bodies who press on the spot to 1,500:

| Milliseconds | Before | After |
|---|---|---|
| A step on 300 steps of a millimetre; on 4,000 | 16; 71 | 2; 4 |
| A step on 300 blocks that are thrown on 16 m²; on 4,000 | 20; 120 | 20; 31 |
| A step beside a zone of 500 corners | 3.6 | 2.4 |
| A step on terrain with 50, 200 and 800 slabs to the square metre | 18; 73; 340 | 8; 21; 73 |
| The index of 4,000 blocks in one place | 115 to 140 | 3 to 12 |

**Tests.** Those of `tests/piled.rs` count what is looked at, and pin digests that were taken before the searches were written. Those of `tree` and `outline` compare each search with a look at everything. `a_move_on_top_of_a_pile_looks_at_few_of_its_blocks`, and those of `piles`. `no_series_of_zones_sweeps_…`, `a_crowd_that_presses_into_a_well_…` and `whoever_finds_a_nook_full_…` count pairs. `a_pile_may_stay_or_go_…` tries piles. `a_pile_of_blocks_that_would_make_ticks_late_…` in `quayside-server`. `a_step_stays_quick_…` and `a_crowd_that_earlier_rules_left_under_a_block_…`, in `tests/closing.rs` of `quayside-world`. They count lookups, and read no clock.

**Cost.** The searches add about a tenth to the instructions of a crowd that presses on tiers or a wall. New rules. Piles that were taken are now refused. Someone may be eased toward a wall of the terrain that is over 32 m off, and turn only in front of it.

**What is left,** each with an expected failure. A world may open with any number of closed zones in one place, or with terrain so fine that hundreds of slabs are under one body, and each is looked at
(`a_move_looks_at_few_of_hundreds_of_zones_or_of_the_slabs_under_it`). The floor depends by a few units on the order in which sloping slabs are taken, so a search would change bits. For a while no world could open with over 32 blocks in one place. That was undone: it refused our own `terraces.toml`, and a replica with an empty disk would not
start in an older world with such a venue. A packed nook that an older build let in is as slow as it was until the operator takes it away
(`a_step_is_quick_in_a_nook_that_earlier_rules_have_packed`).

**Since then** closed zones that are rectangles are searched as trees too, one for each pair of heights that over 32 of them share. The zones that decide a move are put back in the venue's order, as the first of two equal walls counts.
Ten times as many took ten times the looks, and take under twice (`a_move_looks_at_few_of_hundreds_of_zones`). Digests that were taken with the search turned off are pinned, under three versions of the rules.
Zones with an outline, or with heights of their own, are still each looked at (`a_move_looks_at_few_of_hundreds_of_round_zones`, expected to fail). A packed nook cannot be made quick with the same bits: each of its pairs adds a force.

Those whose only straight way out of a zone was a full nook used to stay in the zone, as specks who could not walk. From version 6 of the rules [they can walk out](../leaving-a-closed-zone.md).

**Review.** 1,500 people were timed under a dozen venues that the API takes: 16 large blocks took 13 ms a step, and 1,000 in a row 56 ms once. But a zone that leaves only a nook has everyone eased into it, where each is near
all the others: 4,000 in 4 m² took 71 ms a step, against 1.2 before, and stay there until they walk out or the zone goes.

A second review found that the limit at opening did more harm than good (see above). And those whose only way out of a block was a full nook stayed in the block for good, 225 of 300, though its top was free: that is mended
(`whoever_finds_a_nook_full_and_has_no_other_way_out_of_a_block_goes_by_its_top`). The test of piles was seen to fail without its check.

**Review** of the index of piles. `terraces.toml` passed all 25 guards, and its 1,050 ticks replayed, whole and in four pieces. In 40 random piles of 60 blocks, 800,000 places had the same floor and landing with the index as without, and a crowd that pressed on twelve of them got into none.
Making the index took time as the square of a pile, 108 ms for 4,000 blocks, which has been mended since.

**Review** of the searches. The program from before them played two shows of 200 bots, who pressed, jumped and shoved among 250 blocks thrown in a heap, 150 steps of 2 mm and closed zones of 15 and 100 corners. One was on the amphitheatre's terrain, and each lost a quarter of its blocks twice.
The new program replayed all 3,660 ticks to the same digests. Rules 4, very fine terrain and the table of times were not tried.

**Review** of the tests. The expected failure that went had a fixed limit, and those in its place only compared two sizes. They now have fixed limits too: 100 and 250 looks for a body in a whole tick, where it takes 66 and 174. The old limit, of 64 edges, was for one move.
