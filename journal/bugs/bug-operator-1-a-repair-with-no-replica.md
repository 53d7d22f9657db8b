# The parts that `repair` gave to a machine with no replica were refused for ever

**Found.** By an independent test of the operator's tools. `repair` exited 0. The new parts waited for the control replicas for good.

**Cause.** Moves spread only in replicas' hellos, and no replica had the new file.

**Fix.** The command greets each control replica with that replica's own key and the moves (`mesh/herald.rs`), and succeeds only once most have synced them. A spare does the same for its directors and archives. A replica's move still spreads only from that replica, so rule 11 is as it was.

**Not taken.** To let each part tell of its own move is simpler. But then a stolen gate's key could write posts into every machine, and into the operator's file.

**Cost.** For such a machine the command must reach the control replicas' inner ports.

**Tests.** `repair_replaces_a_machine_that_has_no_replica`.

**A bug in the fix.** An independent test of it changed a moved gate's `threads`. `repair` then waited 20 s and failed, as it compared whole posts, and replicas take in only a newer move. It now asks what they would take in.
The test is `a_move_is_known_though_the_parts_settings_have_changed_since`.
