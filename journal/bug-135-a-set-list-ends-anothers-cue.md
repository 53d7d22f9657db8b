# Bug 135: stopping a set list ended a cue of the operator's

**How it showed.** A list held `lights`. The operator gave the house lights on that topic, and stopped the list, which put them out. And a performer with 48 cues who replaced one for an hour ahead took one of the operator's 16 places. Found by a tester who held a record of requests against every promise, on real processes.

**Cause.** The list went by its own cues, and not by what held. The place that is lent for a replacement counted against the operator.

**Fix.** A list ends a topic only if the last cue on it has the list's data, and is no performer's. Resuming still gives the list's cues again, as whoever has played music in a pause would expect. The operator's limit allows for the lent place.

**Test.** `a_set_list_ends_no_topic_that_another_has_taken_from_it` and `a_performer_who_is_lent_a_place_…`.

**Second fix.** A tester of the fix found two more ways. A cue that was given just after the stop had a tick before the list's ending, and so held for one tick: it now takes that ending's tick (`a_cue_that_is_given_just_after_a_set_list_has_stopped_holds`). And a cue with the list's own data was taken for the list's: it must now have a place in the list, or end in the same tick too.

**Cost.** None. `upgrade` reads the last entries of an older log by the new rule, so house lights that were put out in the last seconds before it come on again.

**Review.** The script that showed it passes. The first fix put out a cue given just after the stop 6 times of 8, and one with the list's data 2 of 2. With the second, none of those was put out.
