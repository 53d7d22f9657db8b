# Bug 175: one cut link between the control leader and a shard's leader locked players out

**How it showed.** For as long as the link was down, with every tick in time: a takeover was never welcomed, nor the resume of a session that had taken a body over, and the bodies of those who left or were banned stayed. Found by a check, on real processes.

**Cause.** Only a shard's leader answered the control leader's `Inquiry`, and only straight back. No lead moved, as seals go by way of followers.

**Fix.** When a shard's leader has not answered for 40 ms, its followers pass the inquiry on, and the findings back.

**Test.** `a_takeover_and_a_leave_go_through_while_the_link_between_two_leaders_is_cut_either_way`.

**Cost.** A shard that is that slow gets each inquiry three times. A field in both messages, in inner protocol 8. A shard's replica may now send its own leader an inquiry.

**Review.** On real processes the first case passed, and takeovers took at most 0.2 s with the link cut either way. A link that is only slow was not mended: in a busy venue late findings keep coming straight back, so no follower is asked to pass anything on.
With 1.5 s each way and 25 takeovers a second, most waited 3 s.

**A slow link.** A review delayed that link by 1.5 s in a busy venue, and takeovers waited 3 s: late findings kept coming, and each counted as an answer. The 40 ms now count for each body (`a_takeover_goes_through_while_the_link_between_two_leaders_brings_only_old_findings`).

**Review** of that, on real processes. With 1.5 s or 3 s each way, or the link cut, none of 275 takeovers in each run took over 0.1 s. Nothing was found.
