# Y3: a replica that came back cost timely inputs

**Who found it.** An independent test, at a full house on 80 machines.

**How it showed.** For 2 s after a zone came back, 3.5% of timely inputs were refused. With 50,000 bans, a control replica that returned was followed by 20 s of late ticks.

**Cause.** Old entries were sent faster than the leader's network carried them, and a snapshot was sent whole, twice a second. An answer of old inputs had no working bound.

**Fix, figures and cost.** See [catching up on spare network](../catching-up-on-spare-network.md).

**Tests.** `a_replica_that_was_cut_off_for_15_seconds_catches_up_and_holds_up_nothing`, `a_wiped_replica_gets_a_snapshot_of_20_megabytes_whole_and_holds_up_nothing` and the rest of `catching_up::tests`; `an_answer_from_the_disk_stops_at_the_first_tick_that_makes_it_too_long`.
