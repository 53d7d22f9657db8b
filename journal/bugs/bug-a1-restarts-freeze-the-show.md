# With two archives away, restarts froze the show, and then it stopped (A1, J19, E5)

**Found by** an independent test, and by mixed seed 2012945.

**How it showed.** Two machines of five were lost, with two of the three archives. Restarting one sim node or director at a time then froze the show for 7 to 38 s, and a node that stood at the old checkpoint was called ready.
After 20 minutes the venue stopped. In the simulator, players were not back 20 s after a lot and all directors had died.

**Cause.** A new lane started from the kept checkpoint, however old, and its neighbours remembered only 20 s. They stepped older ticks again only once finality had stood for 3 s.
And beside restarted directors, a new lane waited 12 ms in every tick for halos that had been pushed long before.

**Fix.** [Checkpoints are logged without the archives](../checkpoints-that-need-no-archive.md), so no lane starts over a few seconds back. A new lane that is far behind asks for halos at once.
A sim node is not ready until its lanes have caught up, nor while one has been behind for 2 s.

**Tests.** `sim_nodes_and_directors_restart_one_at_a_time_long_after_the_archives_have_gone`, `a_node_is_not_ready_until_its_lane_has_caught_up`, and `a_long_replay_from_slow_disks_is_many_times_quicker_than_the_show` for a power cut.
`the_schedule_holds_while_most_archives_are_away` and `everyone_plays_again_soon_though_a_lot_and_all_directors_die_long_after_the_last_checkpoint` were expected to fail, and pass.
