# Bug 167: `upgrade` called a world up to date that this program could not read

**How it showed.** Found by a check of the fixes to history. On a world made by 749d659, `upgrade` exited 0 with "is up to date", and the control replicas then ended at their first entry.

**Cause.** The logs' entries had gained fields, and folders were still stamped with format 4.

**Fix.** Folders have format 5. Format 4, which no release had, is refused by name, as 3 is.

**Test.** `a_folder_of_an_unreleased_or_a_newer_format_is_neither_run_nor_upgraded`.

**Cost.** Such a world goes on only with the build that wrote it, or by `restore`. Worlds of e83258b upgrade as before.

**Review.** On a world of 749d659, `upgrade` now refuses and names format 4, and `restore` keeps its bans, stewards and keys. Its parts refuse to start, though they advise the `upgrade` that refuses. Worlds of e83258b were upgraded and went on. The changed test covers format 3 as before, and 4 too.
They now advise `restore`: `a_folder_that_upgrade_would_refuse_is_not_advised_to_be_upgraded`.

**Review** of that. On a real world of 749d659 every part with a disk ends, and the two whose words were read advise `restore`, which succeeds. No test was eased.

**Later.** A test now fails on any change to a stored type, and `upgrade` reads a folder before it calls it up to date: see [formats that can change](../formats-that-can-change.md).
