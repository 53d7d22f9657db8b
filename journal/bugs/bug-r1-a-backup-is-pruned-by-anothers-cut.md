# Bugs R1 and R8: `prune` deleted a backup's new history, and `replay --calls` left its calls out

**Found by** an independent test of situations that have hurt other systems.

**How it showed.** A backup was kept by copying new files and deleting none. The live store was pruned to 5 s. `prune --older-than 365d` on the backup then deleted 10 of its 15 segments, the only copies, and exited 0.
Before that, `replay --calls` on the backup printed nothing and exited 0, though the segment with the ban was there.

**Cause.** A prune's opening was taken for the fact that all before it had been condemned. That is true in the store where it was written, for the age that was asked then. It is false in a copy, and after a killed prune to a shorter age.

**Fix.** An opening is only a place where history *can* begin.

- `prune` sees the history as stretches between cuts, as far back as any segment is left. It deletes only before a cut that is old enough for this run, by the same rule as for a new one. Otherwise it may make an earlier cut of its own.
- It reads each file before deleting it, and keeps one of another world. We found that by looking for the same mistake: a name was the only proof of whose a file was.
- `replay`, the feed and the aftermovie begin before a cut if the store has all that leads up to it. `--calls` also lists the calls of segments that are too few to replay, and says where its list is whole.
- `restore` and the archives still begin at the last cut, as they need nothing before it.

**Rejected.** Naming the store in the opening: a copy has whatever names the original. Making every reader go back as far as any file is left: after a killed prune `replay` would then stop at a hole.

**Tests,** in `archive::tests::idle`: `a_backup_that_has_another_stores_cut_is_pruned_only_to_its_own_age`, `what_a_prune_has_left_behind_is_not_deleted_by_one_to_a_greater_age`,
`a_backup_is_read_from_before_another_stores_cut_if_it_has_all_that_leads_there` and `prune_deletes_no_file_of_another_world`.

**Cost.** `prune` reads each file that it deletes once more. A killed prune is finished only by one whose age the leftovers have reached.
