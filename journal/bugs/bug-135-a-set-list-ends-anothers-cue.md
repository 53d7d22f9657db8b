# Bug 135: stopping a set list ended a cue of the operator's

**How it showed.** A list held `lights`. The operator gave the house lights on that topic, and stopped the list, which put them out. And a performer with 48 cues who replaced one for an hour ahead took one of the operator's 16 places. Found by a check that held a record of requests against every promise, on real processes.

**Cause.** The list went by its own cues, and not by what held. The place that is lent for a replacement counted against the operator.

**Fix.** A list ends a topic only if the last cue on it has the list's data, and is no performer's. Resuming still gives the list's cues again, as whoever has played music in a pause would expect. The operator's limit allows for the lent place.

**Test.** `a_set_list_ends_no_topic_that_another_has_taken_from_it` and `a_performer_who_is_lent_a_place_…`.

**Second fix.** A check of the fix found two more ways. A cue that was given just after the stop had a tick before the list's ending, and so held for one tick: it now takes that ending's tick (`a_cue_that_is_given_just_after_a_set_list_has_stopped_holds`). And a cue with the list's own data was taken for the list's: it must now have a place in the list, or end in the same tick too.

**Cost.** None. `upgrade` reads the last entries of an older log by the new rule, so house lights that were put out in the last seconds before it come on again.

**Review.** The script that showed it passes. The first fix put out a cue given just after the stop 6 times of 8, and one with the list's data 2 of 2. With the second, none of those was put out.

**A third way, and the rule.** After `run` or `skip`, an operator's cue that was logged in the same tick held for one tick, if the item began with that topic: 5 times of 5 on real processes.
The second fix looked only at cues that the command had posted, and an item's first cues are posted at the next seal.

The rule is that calls take effect in the order of the log. A cue that follows a command in one tick starts when the command does, whatever its topic. The tick's events name the topics so taken,
and the list's own cues on those start one tick earlier. A later command takes the topics back. History has the same note, so a restore does likewise, and old entries, which have none, keep their cues' numbers.

| Not chosen | Why |
|---|---|
| Only give the cue the command's tick | The list's cue is numbered later, and so wins the tie |
| Give it the tick after that | It then undoes a third call in the same tick |
| Leave the list's cue out | A moment of the list would never be told |
| Hold calls until the next seal | There is none while the venue waits |

`calls_in_quick_succession_leave_what_they_would_have_left_a_second_apart` tries all 1,296 sequences of four calls, in eight spacings, live and restored.
It showed one difference that is right: an item that is left in the very tick in which it was reached gives no cue. Such sequences are compared only if they end in a cue or a `run`.

**Review of that.** The first script passes, though on a busy computer only one of its 18 pairs of calls shared a tick. The audit's `calls-in-order` also puts the cue before the command, or between two, and is void unless some pair shares a tick.
