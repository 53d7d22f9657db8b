# A switch reset every body's trail

**Found by** an independent test of a record of clients.

**How it showed.** An exact state's `trail` is to change in just those ticks that apply an input. After `change --shards` it was 0. A memo or a reward, which lie in the same field, were kept.

**Cause.** An opening makes each body anew from a few of its fields, and the trail was not among them.

**Fix.** It is carried over. The openings of released programs must still be computed to the bit, as when a `restore` starts from one that never ran. So a derivation is told which rules each generation has, and under rules 4 and 5 trails begin again.
They also do in an upgrade from format 1, whose bodies are of another kind.

**Tests.** `a_body_keeps_its_trail_in_a_new_generation`, `an_earlier_releases_opening_is_computed_as_it_was_without_trails`.
The upgrade and the restore of a world of d39c311a were held to that release's own opening. They still are, but for each trail, which must be that of the old history's last tick. Likewise, the digest of e83258b's opening is still pinned, and ours may differ from it only by the trails.

**Cost.** An opening that an earlier, unreleased build of rules 6 has made is computed otherwise now. If it has yet to be checked, the archives disagree with it.
