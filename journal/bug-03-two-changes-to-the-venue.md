# Bug 3: of two changes to the venue at once, one was lost

**How it showed.** Two `add-barrier`s at the same moment were both confirmed, and about one pair in six left only one barrier.

**Cause.** Each sent the whole venue, made from what a director had last heard, and nothing refused a stale one.

**Fix.** `GET /venue` gives the log's venue and its version, and `PUT /venue?version=` is refused with 412 unless the venue still has it. The leader checks that as it makes the entry,
and puts only one change to the venue in each. `operate` and the console add a new barrier to the other's change. They refuse a move or a removal, as the numbers may have moved.

**Test.** `of_two_changes_to_one_venue_the_second_is_refused`.

**Cost.** A new call and a parameter in the API. `operate barriers` now needs a majority of the control group.

**Review.** A reviewer sent venues that named no version. Of 8 pairs at once, all 16 were confirmed, and 7 of 12 barriers that `operate` added meanwhile were confirmed and lost.
Requiring a version would have broken every caller of e83258b. So the leader goes by the time (`call_queue::rebuilds`): such a change is refused if another has not been confirmed yet, or was logged at most 150 ms
before it was made. If that other named a version and is not confirmed yet, it gets the refusal instead, and `operate` adds its barrier again. For that a director holds each answer back for 0.4 s, and then asks again.
The tests are `of_two_changes_at_once_that_name_no_version_the_second_is_refused`, `a_change_that_a_rival_has_replaced_...` and the story `venues-at-once`.
Only the leader remembers who was replaced, so an election within those 0.4 s lets both be confirmed, in the order of the log. `..._is_not_confirmed_by_the_next_leader_either` is expected to fail. Logging that with the call would mend it, and has not been tried.
