# Old moves to spares stopped a resized or restored show (M1, M7)

**Found by** an independent test.

**How it showed.** Spares took two of a shard's replicas. Later `change --players` dealt the shards anew, and those replicas started on the spares, empty. Or a world was restored with the file from before a takeover, and waited for the dead spare.

**Cause.** `moves.json` named no generation, and overruled every later file.

**Fix.** [A move names its generation](../a-move-names-its-generation.md). That also mends `upgrade` after a takeover that `repair` had not written down.

**Tests.** `parts_run_where_their_disks_are_and_players_find_gates_after_any_sequence_of_operations`, `a_switch_ends_the_moves_that_machines_remember_and_no_other_change_does`, and on real processes `a_world_that_is_restored_with_the_file_from_before_a_takeover_runs_where_that_file_says`.

**Cost.** The cluster's file has one more line, which a switch rewrites. An older program cannot read that file.
