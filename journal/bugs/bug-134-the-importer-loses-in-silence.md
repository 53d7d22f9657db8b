# Bug 134: the importer dropped colliders and zones, and reshaped zones, and listed no problem

**How it showed.** A collider or a zone under a `decor` node was left out. A zone in the shape of a U took in the whole hall. A mesh with morph targets was baked without them. Found by a check of the clients, on real processes.

**Cause.** It never looked under `decor`, took each zone's hull unchecked, and did not read `weights`.

**Fix.** Colliders and zones count under `decor`. It names a zone whose meshes cover under 95% of their hull, a mesh with weights, and a collider that is under a zone.

**Test.** `a_collider_and_a_zone_count_under_decor` and `a_zone_that_is_not_convex_and_a_mesh_that_is_morphed_are_named`.

**Second fix.** A check of the fix found that meshes which overlap counted twice. The hull is now sampled on a grid of 64 by 64, and over a square metre that is bare is named. So is a collider that moves with its decor: `so_is_a_ring_whose_meshes_overlap_…`.

**Cost.** None.

**Review.** The script that showed it passes. The first fix missed four hollow zones of six, with meshes that overlap or a small notch. The second names all six. What moves with its decor was only read.
