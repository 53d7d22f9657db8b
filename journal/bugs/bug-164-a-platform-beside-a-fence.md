# Bug 164: the importer made a wall of a platform, and listed no problem

**How it showed.** In one of 400 random scenes, a box of 2 by 2.7 m had no floor on top. A fence of the same height, 11 m long, ran through it. Found by a check of the clients. In two other scenes a box's top was taken for a roof, and that was listed.

**Cause.** Tops that are flush make one region, and a region with too little area for its edge is taken for the top of a wall. That was never listed, as it is nearly always what the maker meant.

**Fix.** Of such a region, the part that is broad enough by itself stays a floor, and only the rest is a wall. That part is a minimum cut among the cells (`survey/breadth.rs`).

At first the platform was only listed, and still baked as a wall. It was judged cell by cell, so one of narrow boards was not even listed.

**Tests.** `a_platform_is_a_floor_and_a_fence_that_is_flush_with_it_is_a_wall`, which replaces the test of the listing, and `a_platform_of_narrow_boards_is_a_floor_beside_a_flush_fence`.

**Cost.** A pillar of over 80 cm in a wall now has a floor on top, as it would alone. The amphitheatre is baked to the same bytes.

**Review.** The program baked 150 random platforms, each with one to four flush fences at any angle. a00f081 gave 108 of them a wrong floor, and this gives 6. All six are over 1.9 m high, list a problem, and were wrong before too.
In four of them a point inside the platform is at the ground's height. The test that was replaced asked only for a listing, and the new one asks for the floor.

**Since the review.** The fix for [bug 190](bug-190-overlapping-solids.md) has mended the high platforms. Of 1,500 random ones, 2 to 4 m high with one to four flush fences, 901 had a wrong floor at one of 25 points without it, and none has with it.
`a_platform_that_one_could_stand_under_is_a_floor_though_fences_cross_in_it` is one of them. The review's own six were not baked again.
