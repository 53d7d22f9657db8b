# Bug 125: a second `restore` into one folder hid all later history behind the first one's opening

**How it showed.** Found by a check of the operators' commands. It restored from an old copy of a store, moved `parts` away, and restored from the real store into the same folder. The cluster ran and archived,
but `replay` saw none of it, and a later `restore` gave back the old copy's world, without its confirmed bans.

**Cause.** `DIR/history` counted as empty if it had no claim, and it has none until the world has run. Readers take the highest opening for the live one, and the older a copy is, the more ticks its restore skips.

**Fix.** `restore` refuses if `DIR/history` has any file that is no part of the copy that it is about to make. If `parts.draft` shows that they are from a restore that was cut short, it deletes them instead.

**Test.** `a_restore_is_not_mixed_with_an_earlier_one_into_the_same_folder`.

**Cost.** None.

**Review.** The case that showed it now passes. The deleting after a restore that was cut short was only read.
