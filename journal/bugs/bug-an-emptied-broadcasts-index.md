# An emptied broadcast got its old index back

**Found by** an independent test of the clients and connectors.

**How it showed.** A bucket was emptied while an archive's write of `index.json` was on its way. The index then listed the whole old show for good, though its clips had gone.

**Cause.** A writer knew an emptied place only by its lack of an index.

**Fix.** An index also counts as gone if its first clip and one of its last eight are missing. The old one is then back for only a second or two.

**Not chosen.** A write that depends on the index's ETag would need more of an S3 server than we ask, and a folder has none. To go by the first clip alone would end a broadcast for one lost file.

**Cost.** One more request for each archive in each second, or nine while the first clip is missing.

**Test.** `an_index_that_lands_in_a_place_that_has_just_been_emptied_is_not_gone_on_with`.
