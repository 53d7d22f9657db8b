# Bugs M2, M8 and U10: `restore` brought back a stolen ticket key

**Found by** an independent test of the operator's tools, and a reading of [bug 53](bug-53-a-restore-revives-a-key.md).

**How they showed.** A rotation was begun and called off. Later the old key was stolen, and rotated out in the seconds that a restore lost. `restore` let only the stolen key hold, though `keys/` had the new one (M2).
A world whose stolen key had been rotated out was restored without `keys/`, ran, and was restored again with its first `keys/`. The stolen key held, with no word (M8).
A key that had been replaced in the file alone was unknown to history, so it counted as the newest (U10).

**Cause.** Any key that history knew, and that was not in force, counted as older than those that were. And where no call's keys were in force, history was not asked at all, and recorded nothing.

**Fix.** History keeps its keys in the order in which it first saw them, and the file's is judged by that, in force or not. If it is known and newer, `restore` names both sides and asks.
History also records the file's key while no call's are in force, at a world's first tick and whenever a leader has another. Where the file's key would hold, `restore` refuses any other that it knows.

**Rejected.** Taking the newer key unasked: a rotation may have been called off because that key was the stolen one. Asking about every known key that is not in force: an old `keys/` is common, and history is sure of it.

**What is left.** A key that was replaced in the file alone under an earlier release is still unknown. A `keys/` that is put in place after `restore` has run is [dealt with elsewhere](../one-checked-read.md#keys-that-are-put-in-place-afterwards).

**Tests.** `a_key_of_a_rotation_that_was_called_off_is_still_the_newer`, `a_key_that_was_replaced_in_the_file_alone_is_known_to_have_been_put_away` and `a_ticket_key_that_was_put_away_stays_so_through_a_restore_without_keys`.

**Cost.** One more record in a world's first tick. `restore` needs `--older-key` in more cases. A history of d39c311a has its keys in the order in which the file last had them, so it may be asked about an old key.

## A key that an earlier release replaced in the file alone

**Cause.** The record of keys called itself complete if it began before any call had set them. But until then d39c311a recorded nothing, so an unknown key could as well be the oldest as the newest.

**Fix.** A record is complete only if it began with the world, and none of format 5 is. Otherwise `restore` refuses a key that history does not know, until `--older-key` says what holds.
A history with no record of any key still takes the file's, as it has no other to prefer.

**Test.** `one_that_may_have_been_replaced_before_history_recorded_the_file_is_not_taken_for_the_newest`, in place of the expected failure. The tests of rotations now begin with a first tick, as a world does.

**Cost.** In such a world, a restore that has lost a whole rotation needs that option.

## A history that records no key, or has lost the record of one

**Found by** a review of the fix above, and a reading of what `restore` keeps past damage.

**Cause.** With no record of any key, the file's was taken, so a stolen one in an old `keys/` held again. And a record still called itself complete after lost ticks.
A key that was set in a damaged segment, and put away in a sound one, was unknown, and so counted as the newest.

**Fix.** An incomplete record vouches only for the key that it last saw in the file. A record stops being complete when it takes in a change of keys that follows lost ticks.

**Rejected.** To trust a `keys/` that lies beside the store: a backup may have had its history copied every hour, and its keys once. To call the record incomplete after any damage: with no later change, an unknown key is newer than all known ones, as after any lost end.

**Tests.** `no_key_is_taken_for_the_newest_in_a_history_that_has_recorded_none`, which was expected to fail, and `a_key_that_was_set_only_in_a_damaged_segment_is_not_taken_for_the_newest`.

**Cost.** Every restore of an earlier release's history with one's own `keys/` needs `--older-key keep`, unless a call has set that key.
