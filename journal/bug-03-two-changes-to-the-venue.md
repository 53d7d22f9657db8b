# Bug 3: of two changes to the venue at once, one was lost

**How it showed.** Two `add-barrier`s at the same moment were both confirmed, and about one pair in six left only one barrier.

**Cause.** Each sent the whole venue, made from what a director had last heard, and nothing refused a stale one.

**Fix.** `GET /venue` gives the log's venue and its version, and `PUT /venue?version=` is refused with 412 unless the venue still has it. The leader checks that as it makes the entry,
and puts only one change to the venue in each. `operate` and the console add a new barrier to the other's change. They refuse a move or a removal, as the numbers may have moved.

**Test.** `of_two_changes_to_one_venue_the_second_is_refused`.

**Cost.** A new call and a parameter in the API. `operate barriers` now needs a majority of the control group.

**Review.** Read only. Nothing was found.
