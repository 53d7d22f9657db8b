# Bug 164: the importer made a wall of a platform, and listed no problem

**How it showed.** In one of 400 random scenes, a box of 2 by 2.7 m had no floor on top. A fence of the same height, 11 m long, ran through it. Found by a tester of the clients. In two other scenes a box's top was taken for a roof, and that was listed.

**Cause.** Tops that are flush make one region, and a region with too little area for its edge is taken for the top of a wall. That was never listed, as it is nearly always what the maker meant.

**Fix.** It is listed if some part of it is broad enough to stand on by itself. What is baked has not changed: a fence that is 0.7 m higher or lower leaves the platform a floor.

**Test.** `a_platform_that_is_taken_for_a_wall_for_the_fence_that_is_flush_with_it_is_named`.

**Cost.** None.

**Review.** The program names a box with a flush fence, which it did not before, and leaves it a floor if the fence is 0.7 m higher or lower. Six plain walls are not listed. The amphitheatre is baked to the same bytes, with the same report.
