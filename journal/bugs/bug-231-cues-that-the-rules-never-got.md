# Bug 231: confirmed cues were never given to a show's rules

**Who found it.** An independent check of clients' records.

**How it showed.** The operator gave the cue that ends a match, and unloaded the rules 1.2 s later. The cue was due in tick 193 and the module ran until 228, but never got it.

**Cause.** A cue waits while a module is about to take over, as it is meant for that one. An unload counted as such a module, and then there was none to give the cue to.

**Fix.** Cues wait only for a real module.

**Test.** `a_cue_that_is_due_before_an_unload_takes_effect_is_given`.

**Cost.** None. No release has had rules, so no stored history changes its meaning.

## More cues than may wait

Of 140 cues that fell due in an empty venue, the rules got the latest 128. The same cut dropped cues in a full venue, if they came faster than one a tick for long enough.

**Fix.** No cue is cut. One that has no room to wait is given at once, in a call of its own with no sums. A checkpoint stays as small, and an empty venue's digests are as they were, so the same ticks are idle.
While cues wait for a module that is about to take over, all are kept.

| Not chosen | Why |
|---|---|
| Refuse the cue | The log does not know what the rules still hold, and a set list's cues cannot be refused |
| Give every cue when it is due, in an empty venue too | A match that is cued before the doors open would begin with nobody there |
| Keep them all | A checkpoint would grow without bound |

**Tests.** `every_cue_that_falls_due_in_an_empty_venue_is_given_later`, and `cues_that_come_faster_than_ticks_are_all_given_in_order_and_few_are_kept`.

**Cost.** In that case `show` is called more than once in a tick, and perhaps with no bodies.
