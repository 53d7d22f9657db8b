# Bug 160: after `upgrade`, clients were told `cueMoved` of ended cues that they never had (partly open)

**How it showed.** As the title says. Found by a tester of the clients, on real processes.

**Cause.** A player is not sent a cue that ended before they came. `upgrade` moves every cue to a later tick, and not the tick in which a body came.

**Fix.** A cue that is over when it is moved keeps the tick in which it really ended, and gates go by that.

**Test.** `a_cue_that_ended_before_a_player_came_is_not_sent_to_them_after_an_upgrade`.

**Cost.** A field of each cue in the control group's state, in folders of format 4.

**Still open.** A gate knows when a body came, and not when a session took it over. Such a session is still told of cues that ended in between. Their ticks are past, and what holds is right. The log would have to note when each session began.
`a_cue_that_ended_before_a_takeover_is_not_sent_after_an_upgrade` is expected to fail.

**Review.** The script that showed it was run again, with an upgrade and a restore on real processes. A fan, a performer and a spectator were told `cueMoved` of the four cues that they had, and not of the two that had ended before they came. The open part was only read.
