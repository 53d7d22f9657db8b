# Bugs R11, Q1, U1 and M10: a store on each machine

**Found by** independent tests of situations that have hurt other systems (R11), of suspected losses (Q1), and of the operator's tools (M10).

**Q1, U1 and M10.** Without `--store` each segment was on one machine only. So one lost disk lost history, and `prune` met a hole on every machine. Both had been mended by the time that we ran their cases again: [each archive keeps a whole copy](../../docs/archive.md#a-copy-on-each-machine).
`history_replays_and_restores_from_any_machine_though_each_disk_is_lost_in_turn` and `what_is_pruned_from_one_copy_is_not_fetched_again_and_the_others_keep_it` guard them.

**R11.** `init --store share/history` left the named folder empty, and said nothing. The text went into the cluster's file, where it counts from each machine's bundle.
Worse, a store whose parent folder was not there yet was judged to be shared, so the archives made no copies of it.

**Fix.** `init` writes the path from the root, and prints it. If there is no such folder it refuses, as the path then says nothing about the machines. A relative `store` that has yet to be made counts as beside the file.

**Tests.** `a_store_is_the_folder_that_its_name_means_here_and_not_one_in_each_bundle`, and `whether_a_store_is_beside_the_clusters_file_is_told_without_a_look_at_a_share`.

**What failed.** That also refused `--store history`, which only spells out the default, and so broke a script that was written for d39c311a. It is taken again: `init_takes_the_default_store_by_its_name_unless_that_is_a_folder_here`.

**Cost.** Where the working directory has a `history`, `--store history` means that folder. `init` prints which it took.
