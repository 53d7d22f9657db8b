# Bug 92: a body could be left stuck in a pocket

**How it showed.** Five random building sites of 2,000 left someone between zones and walls, unable to move.

**Cause.** There were two. A way out was checked as a line, so it could end where there was no room. And whoever was caught between walls with no top could go along them, but never through a neck that was narrower than where they stood.

**Fix,** in version 5 of the rules. A way out must end with room. Whoever is caught becomes a speck, and can slip through any gap of 5 cm; their centre still enters nothing. The ground takes a small body for its full size,
so it falls into no crack that it would then grow into.

**Tests.** `whoever_is_caught_in_a_pocket_gets_out_by_its_neck`, and the five sites, in `tests/building_sites.rs` of `quayside-world`. New rules play the sites otherwise, so only the first is proof. A speck is inside
nothing, so the sites' check now counts a body as free only once it is grown again, or has come a metre.

**Cost.** New rules. Someone who is caught can leave by a gap that nobody else fits through.

**What no fix can do.** Zones and walls that leave no gap are a fence. The only ways out are through a wall or a closed zone, which the guard on bodies and `admits` forbid, or a steward's move.

**Review.** On 146 random sites, fans pressed toward zones that were closed on and around them. No centre crossed a wall or entered a closed zone.

**Later.** When the step changed again, site 4766 had someone standing in a corner as two zones closed it off, in less room than they take. No rule can free them without crossing a closed zone. The sites' check now lets
that pass only if it proves it: from where they stood as it was built, not even a point can get a metre. To be eased into such a pocket still fails.
A review narrowed that: the pocket must also have no room anywhere for them to grow. After one more change to the step, the same site showed a real gap. Someone in a zone with no straight way out drifted over its edge into
that pocket, and there is no way back in. Now whoever does not mean to move stops at the zone's edge, if there is no room beyond it (`nobody_drifts_out_of_a_zone_into_a_closed_pocket`). Whoever walks into such a gap
still may, as it can be their only way out; if it is closed, it is a fence.
