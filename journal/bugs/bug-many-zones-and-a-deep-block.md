# Thousands of open zones made ticks late, and a deep block kept its bodies

**Who found it.** An independent test of the core, on real processes.

## Open zones

**How it showed.** A change that named a zone for each of 9,000 seats was taken. From then on most ticks were late. With 3,000 the control group had seven elections in 20 s.

**Cause.** The guard of a change counted only zones with rules, which slow the physics. But every zone is in each cluster state, twice, and in each kept checkpoint.

**Fix.** A change that leaves over 1,000 zones, and more than there were, is refused. Outlines and long names count for more.

A world's first venue is not checked, so the venue is now also sent only when it changes. A replica notes the version at which it first sent its present venue. An asker that has that version or a later one gets empty venues, and the version.
So a part that has restarted since it asked can tell that it lacks the venue. For the second or two in which a checkpoint has an older venue, everything is sent.
With 3,000 zones an update is under 10 kB, where it had them twice: `a_venues_zones_are_sent_to_a_part_only_when_they_change`.

**Not done.** Each second's checkpoint still has the venue, on its way to the archives and into the log, and each part copies it once for each update. So the limit stays.

**Test.** `thousands_of_open_zones_may_stay_but_no_change_brings_them`.

## A deep block

**How it showed.** A player on whom a block was built from wall to wall slid for 72 s, where the manual promises a move after 30.

**Cause.** Only a closed zone, or a block under a ceiling, counted as a place to be moved out of.

**Fix.** Any solid does. Under the open sky the body lands as a joiner who may go anywhere, since the nearest ground would be the block's own top.

That first asked whether the whole venue had a ceiling, so one roof anywhere put such a body on top of its block. A review found that by reading. It now asks only about the body's own place. The leader logs where a body lands, so no digest changes.

**Test.** `one_who_is_deep_inside_a_block_is_a_straggler_and_lands_beside_it_if_there_is_any_ground`.

**Cost.** A survey looks for a block under each body, five times a second, as it did in venues with ceilings.
