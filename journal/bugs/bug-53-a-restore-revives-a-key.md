# Bug 53: `restore` brought back a ticket key that had been put away

**How it showed.** In two ways. With the cluster's file for Kubernetes, `restore` said that rotated keys "still hold", and dropped them, so the old `tickets.pub` counted again.
And after a rotation that history had not reached, the stolen key let players in, and the new one in `keys/` did not.

**Cause.** It looked for the keys in one place, and its message in another. And history always won over the file, as nothing said which was newer: an old file beside a
rotated history looks just like a new file beside a history that is behind.

**Fix.** One function decides, and its result is what is printed. A tick in which a call sets the keys also records the key that the leader's `tickets.pub` had. So history knows every key
that the world has had, in order (`known_keys.rs`). A key in the file that it does not know, or the newer of two that it accepts, means that a rotation was finished later: then only that key holds. Where a history has no
such record and the two differ, `restore` refuses, and says what to do.

**Tests.** `a_restore_takes_the_ticket_key_of_history_or_of_the_file_whichever_is_newer`, `wherever_history_ends_in_a_rotation_...`, and the story `theft-then-restore`.

**Cost.** One more kind of record in history, which `replay --calls` lists. An operator who keeps two keys and has put the newer in the file gets only that one, and is told so.

**What cannot be mended.** A rotation that reached neither history nor the file is lost, as any call is that history lacks.

**Review.** The fix had a case of the same bug. If e83258b had rotated the keys, the record began only at `upgrade`, and lacked the keys put away before. A `restore` with an old `keys/` then took such a key for a newer one, and let only that hold.
A review showed it with real processes. Now a record that did not begin with the first call cannot tell, and `restore` refuses: `a_key_that_may_have_been_put_away_before_an_upgrade_is_not_taken_for_a_newer_one`.
A key that was replaced in the file alone, before any call set keys, is still unknown to history, and counts as newer if it is brought back. The test that first showed the bug passes unchanged.
