# Bug 54: a new spectator passes closed doors and overload by claiming to resume

**How it showed.** A spectator who had never been in said "resume", and was shown the venue.

**Cause.** The log never heard of spectators, so no gate could tell who had been in, and each believed the claim.

**Fix.** A spectator has a session in the control group's log, with no body (`control::spectators`). The leader checks its ticket, and decides about the doors and overload. A resume is answered only for a session that is in.
It ends as a fan's does: by leaving, a newer session, a steward, or 90 s in which no gate names it. A signed proof in `Welcome` was not chosen: it would change the players' protocol, and could not be taken back.

**Tests.** `closed_doors_keep_out_a_new_spectator_and_let_one_who_was_in_resume`, `a_spectators_session_ends_when_it_is_replaced_leaves_is_removed_or_is_long_away`,
`a_spectator_who_was_never_in_does_not_pass_closed_doors_by_claiming_to_resume`, and the players' story `shut-doors`.

**Cost.** A spectator's join takes a commit, and a resume or a leave needs the control group's leader, as a fan's does. One ticket now watches in one place. At most 262,144 spectators are in at once.
The control group's entries and snapshots have new fields. The players' protocol does not change.

**Review.** A review saw each of the three tests fail: with a gate that believes the claim, with a log that ignores the doors or takes any session, and with a removal that ends none.
`an_upgrade_keeps_a_spectators_session` is new, as the test of `upgrade` had no spectator in it.

A second review upgraded a world of e83258b while spectators watched. They had no session, so all were shown out. For 90 s after such an upgrade the log now answers that an unknown session is `Unrecorded`, unless
its player has had another since, and the gate then asks to join for a spectator, whose client notices nothing. It costs a field in the control group's state and a kind of ending.
In an overload the gate holds that join back until it is over (`a_spectator_from_before_the_log_recorded_them_waits_out_an_overload`). While the venue is overloaded the 90 s do not run (`the_time_that_such_a_spectator_has_does_not_run_in_an_overload`). If the doors are closed, they are still shown out: e83258b kept nothing that tells them from a newcomer who claims to resume, so letting them in would be this bug again.
Nor does its client hold any proof: a spectator was sent nothing that was signed or secret. The two say the same to a cluster in the same state, so no rule can admit one and refuse the other.
The tests are `only_just_after_an_upgrade_from_e83258b_...` and `a_spectator_from_before_the_log_recorded_them_...`.
A third review only read this, and found nothing.
A fourth only read the change for an overload, and found nothing.

A fifth only read that the 90 s do not run in an overload, and found nothing.

**Closed.** The players' protocol is now 3, so no client that watched under e83258b can resume at all: it is told to get a newer client, and that one asks to join. The 90 s of grace then served nobody, and have gone,
with their field, their kind of ending and their five tests. What is left is missing from the old data and cannot be mended, so `upgrade` says it: that build kept no record of who was watching, its spectators must join again, and,
if the doors are closed, they cannot until those are opened. `a_spectator_who_was_never_in_does_not_pass_closed_doors_by_claiming_to_resume` now has no exception.
