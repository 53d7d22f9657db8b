# Bug 231: confirmed cues were never given to a show's rules (partly open)

**Who found it.** An independent check of clients' records.

**How it showed.** The operator gave the cue that ends a match, and unloaded the rules 1.2 s later. The cue was due in tick 193 and the module ran until 228, but never got it.

**Cause.** A cue waits while a module is about to take over, as it is meant for that one. An unload counted as such a module, and then there was none to give the cue to.

**Fix.** Cues wait only for a real module.

**Test.** `a_cue_that_is_due_before_an_unload_takes_effect_is_given`.

**Cost.** None. No release has had rules, so no stored history changes its meaning.

## Still open

Of 140 cues that fell due in an empty venue, the rules got the latest 128. They stand still while nobody is in, so that such ticks need no files, and a checkpoint must stay small.
Refusing the cue would need the log to know what the rules still hold, and a set list's cues cannot be refused. Calling the rules in an empty venue changes which ticks are idle. Neither has been tried.
`every_cue_that_falls_due_in_an_empty_venue_is_given_later` is expected to fail.
