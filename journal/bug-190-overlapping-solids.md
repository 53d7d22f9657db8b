# Bug 190: the importer put a floor inside solids that overlap

**How it showed.** In 13 of 575 random scenes of boxes, drums and ramps, a body could stand inside one of them, and not on it. It was listed as a roof. Found by a tester of the operator's tools.

**Cause.** A sealed place is told from a room by the first wall that is seen from it, in eight directions. Within one solid, the outside of another looks like the wall of a room.

**Fix.** In a place that is at most half the ground, a direction also counts for a solid if more faces are left than entered on the whole way out of the scene.

**Test.** `solids_that_overlap_are_stood_on_and_not_in`. The tester's first 800 scenes now have every floor that was tried right.

**Cost.** A small building with no door, that is one closed shell with walls inside, is now a solid. The amphitheatre is baked to the same bytes.

**Review.** In 115 more random scenes every floor that was tried was right. Twelve rooms with a door kept their floors.
The cost is wider than it says: a room with no door can also become a solid, with no listing, if a shell or a fence that faces outward lies round the whole scene. Three of twelve did.

**Still open.** `a_room_with_no_door_keeps_its_floor_inside_a_fence_that_faces_outward` is expected to fail.
