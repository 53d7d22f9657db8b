# Bug 160: after `upgrade`, clients were told `cueMoved` of ended cues that they never had

**How it showed.** As the title says. Found by a check of the clients, on real processes.

**Cause.** A player is not sent a cue that ended before they came. `upgrade` moves every cue to a later tick, and not the tick in which a body came.

**Fix.** A cue that is over when it is moved keeps the tick in which it really ended, and gates go by that.

**Test.** `a_cue_that_ended_before_a_player_came_is_not_sent_to_them_after_an_upgrade`.

**Cost.** A field of each cue in the control group's state, in folders of format 4.

**After a takeover.** A gate knows when a body came, and not when a session took it over, so it still sends such a session the cues that ended in between. The client knows: both now keep the ranges of numbers that they were never sent, up to 1,024, and ignore those cues.
The protocol's page says so. A client of e83258b ignores all numbers that it has passed anyway. The test is `a_cue_that_ended_before_a_takeover_is_not_told_after_an_upgrade`, in each client.

**Review.** The script that showed it was run again, with an upgrade and a restore on real processes. A fan, a performer and a spectator were told `cueMoved` of the four cues that they had, and not of the two that had ended before they came.

**Review,** of the takeover. On real processes with the TypeScript client, a session took a body over after two cues had ended, and the world was upgraded. The client from before the fix told `cueMoved` of both, and the new one of neither. It lost no other cue. The Rust client was only read.
The gate's expected failure for this case has gone, though a gate still sends those cues: the clients' tests stand in its place.
