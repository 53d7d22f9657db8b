# Bug 190: the importer put a floor inside solids that overlap

**How it showed.** In 13 of 575 random scenes of boxes, drums and ramps, a body could stand inside one of them, and not on it. It was listed as a roof. Found by a check of the operator's tools.

**Cause.** A sealed place is told from a room by the first wall that is seen from it, in eight directions. Within one solid, the outside of another looks like the wall of a room.

**Fix.** In a place that is at most half the ground, a direction also counts for a solid if more faces are left than entered on the whole way out of the scene.

**Test.** `solids_that_overlap_are_stood_on_and_not_in`. The check's first 800 scenes now have every floor that was tried right.

**Cost.** A small building with no door, that is one closed shell with walls inside, is now a solid. The amphitheatre is baked to the same bytes.

**Review.** In 115 more random scenes every floor that was tried was right. Twelve rooms with a door kept their floors.
The cost is wider than it says: a room with no door can also become a solid, with no listing, if a shell or a fence that faces outward lies round the whole scene. Three of twelve did.

**Second fix.** Faces are counted only as far as the open air: the first place on the way that has no solid's lid over it, other than the roof of a hall that is most of the ground. So a fence or a shell further out no longer counts.
A relative was older than this bug: in a hall whose shell faces in, a room with no door was taken for a solid that is inside out. It keeps its floor if its roof has a thickness.

`a_room_with_no_door_keeps_its_floor_inside_a_fence_that_faces_outward` passes unchanged, and the two tests after it are new. All three fail without the fix. The review's three rooms have their floors again,
and in 87 of the check's random scenes every floor that was tried was right.

**What is left.** A room with no door, whose ceiling is one skin that faces down, has from within the very faces of a box that is inside out. It is baked as that box, as it always was, and [the documents](../../docs/venues.md#importing-a-scene) now say so.

**Review** of the second fix. Of the 24 rooms, 21 have their floors, against 17 before, and none has lost it. In 49 random scenes under six kinds of roof and fence, two had wrong floors, with problems listed. The build before had the same two.

**Third fix.** The other three rooms have that ceiling. Their walls are thick, and so have outer faces that no such box has. A face that looks inward now counts for a room if the next face
behind it looks outward, and between the two there is a top, or the room's own ceiling within 1.5 m. The top is what keeps a row of inside-out kiosks from being walls to each other.

Where walls and ceiling are all one skin, the room and the box are the same triangles, and no rule can tell. So both outcomes are listed under `problems`: every floor that nobody can walk out of, and every
solid that was taken to be inside out. The first list showed three patches of our own amphitheatre's ground, behind the stage and the outer wall.

`a_room_with_no_door_keeps_its_floor_under_a_ceiling_of_one_skin_that_faces_down` now passes, for four makes of room in four surroundings. The two tests after it are new.

**Fourth fix.** A new sweep of 120 random scenes, of 4 to 12 turned boxes and drums, found two more causes, and one of 400 a third.

| Scenes | How it showed | Cause | Fix |
|---|---|---|---|
| 1 of 80 in the open, or under a thick roof | A floor lay inside a tower, on top of a lower solid that overlaps it | Two cells, one in the tower and one outside, shared 0.3 mm or 3.5 cm of a border that the tower's side did not stand on. That one leak made all of the inside open air | Where the surfaces overhead say that one ledge is in a solid and the next is not, the way between them is looked along |
| 39 of 40 in a hall that is one closed shell | The whole venue was the hall's roof, and no problem was listed | The shell counted as a hall only if its free floor was nine tenths of the ground, so a stage and one box made it a solid | The ground under whatever stands in it counts too |
| 3 of 400, after those two fixes | A floor inside a tower again | The look around from a ledge was from exactly 1 m up, and grazed the top of a solid that was a metre taller | It is from a height that is not round |

The first guess at the leak was a cell too small to be cut. A fix for only those changed nothing.
`the_air_does_not_get_into_a_solid_where_sides_nearly_meet`, `round_heights_make_no_room_of_a_solids_inside` and `a_hall_that_is_one_shell_keeps_its_floor_however_much_stands_in_it` fail without the fixes.
