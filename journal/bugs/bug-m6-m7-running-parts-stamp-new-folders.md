# Bugs M6 and M7: parts that ran beside `upgrade` or `restore` spoilt the new folders

**Found by** an independent test of the operator's tools.

**How they showed.** A supervisor started a replica during `upgrade`, and it stamped its new folder with the old generation (M6). `restore` advised moving `parts/` away while the surviving parts ran, and they stamped five of the nine new folders (M7).
Either way the world did not start, and a sound replica was told to empty its folder.

**Cause.** There were three rules for whether anything runs from a folder, and each looked at other locks. None could see a part whose folder had been moved. And a part wrote by path, into whatever was there.

**Fix.** `launcher/occupancy.rs` has the one rule. Each part shares a lock on the empty folder `DIR/.in-use`, before it reads even `cluster.toml`, and waits while a tool has that. A tool takes that lock, the folder's and every part's, and a lock that cannot be tried refuses.
That does not cover a folder which an operator puts in place by hand. So a part's writes go by a descriptor of the folder that it opened (`files/own_folder.rs`), and it ends within a quarter of a second if another is at that path.

**Rejected.** A shared lock on `DIR` itself, which a launcher holds alone while its own parts run. A lock file, which a refused command would have left behind. Having the stamper compare before it writes, which leaves checkpoints and log files.

**Tests.** `neither_tool_works_beside_any_part_though_its_folder_has_been_moved_away`, `a_part_waits_for_a_tool_and_ends_if_its_folder_is_replaced` and `nothing_is_written_into_a_folder_that_has_taken_the_place_of_ours`.

**Cost.** A tool takes 3 s to refuse, as it waits for parts that are dying. Each part with a disk has one more thread. An archive still reads its outbox and its notes by path, for that quarter of a second.

## `upgrade` held up its neighbours

Found by a study of tests that fail now and then. `upgrade` ended with `syncfs`, so with a gigabyte of others' unsynced data a cluster on the same disk saw syncs of up to 486 ms, and declared overload. It now syncs the draft's folders and new files, one by one.
