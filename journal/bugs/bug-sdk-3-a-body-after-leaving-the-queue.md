# Bug sdk-3: a player who had left the queue was given a body

**Who found it.** An independent test of the SDKs.

**How it showed.** A player at the head of the queue left, and room came within a second. They joined with no client, and kept the next player out for over 100 s.

**Cause.** The control leader heard of the hang-up, but still took their last hello as ready for a second.

**Fix.** A hang-up takes that readiness back. The next hello, at any gate, gives it again.

**Test.** `one_who_has_hung_up_at_the_head_of_the_queue_is_given_no_body`.

**Cost.** None.

**Left.** A gate tells of a hang-up only when it would next have asked about that player, so room that comes before then still gives a body.
A `leave` [is now logged](../turns-in-an-outage.md#leaving), and takes any such body out.
