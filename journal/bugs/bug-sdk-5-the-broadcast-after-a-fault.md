# Bugs sdk-5 and sdk-6: the broadcast after a restart, and after a lost mount

**Found by** an independent test of the clients and connectors, on real processes.

| | How it showed | Cause | Fix |
|---|---|---|---|
| sdk-5 | Archives restarted while a still crowd had show rules. The broadcast stood for 40 s, and `status` said that ticks did not replay | The writer made up idle ticks with no member hashes, by which the rules count the crowd. The same had been mended where the kept checkpoint is rebuilt, which had its own copy of that code | Both use `Replayer::idle_tick` |
| sdk-6 | The broadcast's share was unmounted for 20 s. Its index then lacked the show so far, and listed 15 clips that were not there | The writer began a new broadcast in the bare mount point. When the share was back it took the index there for a slow twin's, as that ended earlier, and replaced it | An index that began elsewhere is never replaced: the writer starts again from it. And a folder takes no file once another device is under its name |

An empty mount point still gets files while the share is away, as it looks just like a place that has been emptied on purpose.

**Tests.** `the_kept_checkpoint_is_rebuilt_from_idle_ticks_in_which_a_shows_rules_have_run` now covers the one way in which idle ticks are made up. `a_writer_replaces_a_slow_twins_index_but_not_one_that_began_elsewhere` is for sdk-6.

**Cost.** One `stat` for each file that is written to a folder.
