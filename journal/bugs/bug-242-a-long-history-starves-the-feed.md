# Bug 242: with a long history a new reader of the feed got 503 for ever, and starved the others

**Who found it.** An independent test of the connectors.

**How it showed.** A bucket was made to list as slowly as one with a day of play, in over 3 s. A reader with no cursor got 15 of 15 503s. One who had kept up got 503 too, and fell 66 s behind.

**Cause.** Each request with no cursor listed every segment and kept nothing, and a director waits 3 s. So did each with a cursor that was due a 410.
By reading, a hole was never told if the way to it took more than one request's 250 ms: a follower that failed in a later request was always opened anew.

**Fix.** The feed keeps its listing for as long as the store's openings are the same. That history lacks its beginning is believed for ten times as long as the listing took, as a backup may be copied in.
A kept listing never proves a hole: a follower that fails is opened again from a new one, and is believed when it fails at the same place, in whichever request.
A flaw that took more than one request's time to find is remembered for ten times as long, as a director needs it from several archives at once.

**Rejected.** Listing from an offset needs no memory, but a folder cannot do it. Remembering every 410 would refuse a reader who has just put the file back.

**Tests.** `a_new_reader_and_one_who_is_due_a_gap_are_placed_without_another_listing`, and `a_hole_that_takes_many_requests_to_reach_is_told_and_is_then_at_hand_for_a_while`.

**Cost.** The way to a hole is stepped twice.

## While it lists

An archive still answered nobody while it listed: at its first request, after a prune or an upgrade, at a hole, and after idle ticks.

**Fix.** A thread of its own lists the store. Readers who have a follower go on. One who needs the listing waits for it for a request's 250 ms, and is then given an empty page with `more`.
The archive remembers when each such need arose, so a flaw is still believed only by a listing that was begun after the failure. The way past a hole is found in that listing, and no longer in yet another.

**Test.** `every_reader_is_answered_while_the_store_is_being_listed`.

**Cost.** Such a reader gets their events no sooner than before. A new reader's `next` can be empty.
