# A player who was banned as a switch began was told `TooOldToTell`

**Who found it.** [The simulator's long hunt](../shows-that-mix-features.md#the-long-hunt), in seed 2007874.

**How it showed.** The player's first input, seconds old, was answered `TooOldToTell` and not `Absent`.

**Cause.** A shard opens an account for a body when it closes it, and takes a closed body with no account for long forgotten. A body that was still leaving was closed by the next generation's opening, which gave it none.

**Fix.** Every body that is leaving as a generation ends is handed on with a window of answers, if only an empty one.

**Test.** `an_answer_is_remembered_through_a_change_and_a_stewards_calls`.
