# After a switch, a set list put the broadcast back on air

**Found by** an independent test. It is another input of TK7, whose fix worked only in a world's first generation.

**How it showed.** The operator went off air by hand, and then ran `change --shards 2`. When a set list's planned break ran out, the archives published again, and so did `replay --broadcast`.

**Cause.** The camera learned the open cues from the new generation's ticks, which repeat them without saying who gave them. It kept their sources only for the first tick.
But a generation's first three ticks are sealed as it is prepared, and have no cues. The unit test had put them in tick 1, which no cluster does.
The rule that hides the two seconds before an order starts had the same mistake, and had never applied.

**Fix.** The camera begins with the cues of the generation's opening, as it does at a checkpoint, and passes over any cue that it knows.

**Tests.** `a_set_list_does_not_end_the_operators_off_air_cue_even_in_a_later_generation` and `a_generation_that_opens_before_an_off_air_cue_has_started_opens_off_air`, in the crate `archive`. Both now open as a cluster does.

**Cost.** An opening before format 6 does not say which cues a set list gave. A planned break that was open then counts as the operator's, so `replay` may hide more.
