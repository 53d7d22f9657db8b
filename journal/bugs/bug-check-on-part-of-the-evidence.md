# `check` gave a verdict on part of the evidence

**Who found it.** Reading the check beside the promises, after an independent test of the core had reported wrong verdicts.

**How it showed, and the fix.**

| Was | Is | Test, in `check/tests/gaps.rs` |
|---|---|---|
| One director's events were enough, and one replica's of each shard. A run passed with any other record gone or cut short, and with it any alarm or wrong digest | Void, unless every part's record reaches to within 2 s of the script's end, or of a fault that lasts until then | `a_run_is_void_if_the_record_of_any_one_part_is_missing_or_cut_short`, and the next |
| Final ticks whose announcements were lost counted as announced late, which a fault of a gate's machine excuses | Void | `a_run_is_void_if_no_director_tells_of_its_last_final_ticks` |
| A `change` that had not come to its stop when the bots ended was forgotten | Void, as for a fault that never struck | `a_run_is_void_if_a_change_that_was_due_was_never_made` |
| Two answers to one input left a void run void, as they are filed under P3 with its deadlines | It fails | `two_answers_to_one_input_fail_even_a_void_run` |

**Cause.** The check asked only whether each kind of evidence was there at all. Every part records its traffic each second, so a record's end can be asked for too.

**What is left.** A hole in the middle of a record is not noticed: the reader skips a damaged frame, as a kill may have torn it.

**Cost.** Bots that play against a cluster which no rehearsal started need every part of it to keep a record, or the run is void.
