# Bugs N2 and N3: a joiner landed outside their empty area, on a tower, or never

**Who found them.** An independent test of the core.

**How they showed.** With a crowd around an empty podium of 2 by 2 m, its performer landed outside it. One for a fenced booth got no answer. And joiners whose friend stood beyond a tower landed on top of it.

**Cause.** The count of a whole cell of 2 m was held against only the area's share of that cell. And whether an area means the top of something was decided from the small square nearest the friend.

**Fix.** The headcount also says which of a cell's 16 squares of half a metre are taken. At an area's edge, a place whose square is empty has room. Each landing takes its square, so this alone gives at most four to the square metre.
The square near a friend takes perches only if the ticket's area does.

**Not chosen.** Estimating the area's own count from the squares. On paper, a strip whose margin nobody lands in would never have been full.

**Tests.** `a_crowd_around_an_empty_area_does_not_fill_it_but_those_who_land_there_do` and `a_joiner_whose_friend_is_beyond_a_tower_lands_beside_it_and_not_on_it`.

**Cost.** Up to three more bytes for each occupied cell in a headcount.
