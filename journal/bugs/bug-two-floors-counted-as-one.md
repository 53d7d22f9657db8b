# Two floors over one spot were treated as one

**Who found it.** They were known when [decks were added](../two-floors-over-one-spot.md), and each had an expected failure.

| How it showed | Cause | Fix | Test, in `world` |
|---|---|---|---|
| Over a packed floor, an empty deck's joiners were sent elsewhere | Surveys and headcounts had no heights | They have, in a venue with an underside. A body counts on a floor that is within about 1.6 m of its feet | `an_empty_deck_has_room_though_the_floor_under_it_is_packed`, `a_headcount_fills_only_the_floor_that_its_bodies_are_on` |
| One who joined beside a friend on a deck landed under it | A gate told only the friend's place | It tells the height too. The friend's floor is tried first, if the joiner's area holds it | `a_joiner_lands_on_their_friends_floor_if_their_area_holds_it` |
| Jumpers under a thin deck lifted a surfer on it | Hands reach 30 cm over the head, and pairs knew nothing of solids | A pair is dropped if the lower has a ceiling no higher than the upper's feet | `a_crowd_that_jumps_under_a_thin_deck_is_not_felt_on_it` |
| Whoever was built on from wall to wall under a ceiling stayed in the block | The last way out is by the top, which had no headroom. A block of 0.9 m under 2.7 was enough | They are stragglers, as in a closed zone, and the log moves them after 30 s | `whoever_is_built_on_from_wall_to_wall_and_up_to_the_ceiling_gets_out`, and in the log `one_who_is_built_on_from_wall_to_wall_…` |

**What we did not do.** The solver could have eased the last on up through the ceiling, which is what its test first asked for. But the guard on bodies lets nobody through a floor, and is never waived.
So that test now takes the steps that the control group's leader takes, and tries four heights.

**Cost.** Only a venue with an underside pays: one more pass over a step's pairs, and a compressed height for each body in a survey. Neither was timed.
Arms changed within version 6 of the rules, which no release has. Ticks of an earlier build of that version replay differently where two bodies touched through a floor. Versions 4 and 5 keep their bits.
