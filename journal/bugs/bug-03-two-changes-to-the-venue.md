# Bug 3: of two changes to the venue at once, one was lost

**How it showed.** Two `add-barrier`s at the same moment were both confirmed, and about one pair in six left only one barrier.

**Cause.** Each sent the whole venue, made from what a director had last heard, and nothing refused a stale one.

**Fix.** `GET /venue` gives the log's venue and its version, and `PUT /venue?version=` is refused with 412 unless the venue still has it. The leader checks that as it makes the entry,
and puts only one change to the venue in each. `operate` and the console add a new barrier to the other's change. They refuse a move or a removal, as the numbers may have moved.

**Test.** `of_two_changes_to_one_venue_the_second_is_refused`.

**Cost.** A new call and a parameter in the API. `operate barriers` now needs a majority of the control group.

**Review.** A review sent venues that named no version. Of 8 pairs at once, all 16 were confirmed, and 7 of 12 barriers that `operate` added meanwhile were confirmed and lost.
Requiring a version would have broken every caller of e83258b. So the leader goes by the time (`call_queue::rebuilds`): such a change is refused if another has not been confirmed yet, or was logged at most 300 ms
before it was made. For that a director holds each answer back for 0.4 s. A change that names a version is also held back for 0.4 s before it is logged, so that of two at once it is the one to be refused, and `operate` adds its barrier again.
So `add-barrier` takes 0.8 s, and several at once go in one by one, 0.4 s apart.

At first the one with a version was logged at once, and refused afterwards if a rival had replaced it. A second review found three faults in that. Only the leader remembered it, so an election let both be confirmed.
The refused change had been in force, and was on record as made. And a new leader dated a change by when it was made, however late it was logged. Now nothing in the log is ever refused, and the log says when each change was proposed.
One that a slow disk or an election has held up counts from its commit. If the leader dies within 0.1 s of logging a change, the next one can get a needless 412.

The tests are `of_two_changes_at_once_that_name_no_version_the_second_is_refused`, `a_change_that_is_in_the_log_is_not_replaced_by_a_rival_...`, `a_change_that_a_slow_disk_or_an_election_has_held_up_...` and the story `venues-at-once`.

On real processes, with the control leader paused in the midst of each of 12 pairs, exactly one of each was confirmed. Venues sent one after another, on a kept connection or slowly, were all taken, as were eight barriers at once.
A whole venue that is made over 300 ms after a change was logged, and reaches the leader only once that has been held for its 0.4 s, counts as the next change and replaces it.
