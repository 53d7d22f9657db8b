# What a moved part was made from

An independent test of the operator's tools found all four. In each, a part that had moved was made from something older than the running cluster.

## ops-1: `change` dropped edits to a repaired replica

`repair` leaves `is_pending` in the operator's file. The replicas' confirmed post supersedes that, and `Config::follow` replaced the whole post. So `change` exited 0, and ignored a new `monitor`.

For a move that the file has already, `follow` now takes only the confirmation. Test: `an_edit_to_a_repaired_replica_takes_effect`.

## ops-2: a spare took parts that it could not start

A mended machine became the spare, and the world was upgraded. The spare then started its new parts on its folders of the earlier generation, and each was refused in a loop.

It now moves any stamped folder to `parts.replaced` before it notes the move, so no crash can skip that, and no restart can repeat it on a live folder.
To do it when the part starts would not tell a new post from a restart. The cost is the old folders' room. A mount point cannot be moved, which is logged.
Test: `a_spare_sets_aside_its_folders_of_another_generation`.

## ops-3: a takeover switched the broadcast off

The manual said to add the line on the archives' machines. A spare's file, and the bundle from `repair`, lacked it, and an archive's file counts as the operator's word.

Archives now tell in `/moves` what the log has on air, with their topics, or that it is switched off. A spare writes that into its own file before it takes an archive, which loses the file's comments.
`repair` refuses and gives the line, as the operator's file may hold a switching off that has yet to be applied. If no archive answers, the file holds as before.
`/moves` needs no token, so whoever reaches an archive's monitor can read `to` and the topics.

Not chosen: to let a moved archive's file not count. After three takeovers nobody would broadcast, and no file could switch it off.
Test: `neither_a_spare_nor_repair_switches_off_a_broadcast_that_only_the_archives_files_have`.

## ops-6: `repair` ignored a killed `change`

`change --shards 2` was killed after its vote. `repair` then made a bundle for one shard, whose parts were refused.

It now settles the draft first, as `keys` does. A draft of which no machine had heard was dropped only if every voter said so, which a dead one cannot.
Most are now enough if none that answers has a record, since every voter has one before any votes to go.

`upgrade` and `restore` had the same gap. Their cluster is stopped, and machines with new disks would deny a change that went through. So they refuse, and say how to settle it.
Test: `no_command_goes_by_a_file_that_a_killed_change_has_outdated`.

A second independent test found that `change` still ignored a lower `inner` port for a moved part, as the greater address wins between two moves. That edit is now refused, in `an_edit_to_a_repaired_replica_takes_effect`.
