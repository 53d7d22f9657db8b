# Bug 150: `restore` dropped one of two ticket keys that the world had gone on accepting

**How it showed.** A check of the operators' commands read it, and real processes showed it. Two keys were accepted, `tickets.pub` was given the newer, and the cluster was restarted and ran on with both. After a `restore` the older one's tickets were refused.

**Cause.** The newer key in the file is taken to mean that the rotation was finished after history ended ([bug 53](bug-53-a-restore-revives-a-key.md)). History noted the file's key only when a call set keys, so it could not show that the file had changed earlier.

**Fix.** A leader whose file has a key in force that has not been seen there records that, once. A key that has been seen there is no sign of a lost call.

**Test.** `two_keys_that_have_held_with_either_in_the_file_both_hold_until_the_next_rotation`.

**Cost.** One more field in the control group's state and in a checkpoint's register.

**Second fix.** Parts read the file when they start. If no leader has started with it, the store and the file are byte for byte what a lost last call leaves, and the older key may be a stolen one.
`restore` used to let only the newer hold. Now it refuses until it is given `--older-key keep` or `drop`, which is the cost.
`a_restore_does_not_guess_whether_both_keys_hold_if_the_file_was_given_the_newer` takes the place of the expected failure, which asked for a guess the other way.

**Review.** On real processes, two keys were accepted, `tickets.pub` was given the newer, and the cluster was restarted. After a `restore` both held.

**Review** of the second fix, on real processes. With no flag `restore --take-over` exits 2 and adds nothing to the store. With `keep` both keys hold, and with `drop` only the newer, each also after a second `restore` with no flag.
The first case still needs no flag. The test that replaces the expected failure was not run without the fix.
