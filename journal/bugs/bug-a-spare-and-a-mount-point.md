# A spare could not set aside a folder that is a mount point

**Found by** the work on [a spare's old folders](bug-ops-1-what-a-moved-part-was-made-from.md), which noted it as a limit.

**How it showed.** The rename failed with `EBUSY`. The spare warned and took the part all the same, which is refused if that folder is of another generation.

**Cause.** A mount point cannot be renamed, and nothing can be renamed onto another disk, as when `parts/` is the mount.

**Fix.** If the folder cannot be moved, what it holds goes into `replaced` within it. The stamp goes last, and each step is synced, so after a crash the rest is still known to be old. `lost+found` stays.

**Test.** `a_spare_sets_aside_what_is_in_a_folder_that_cannot_be_moved`, on a real mount where it may make one.

**Cost.** The old files take room on the part's own disk until they are deleted.
