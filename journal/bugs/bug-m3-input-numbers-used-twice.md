# Bug M3: after a second `restore`, a lost input got no answer, or another's

**Found by** an independent test of the operator's tools.

**How it showed.** A player came back after a restore, and their first input was accepted in the seconds that a second restore lost. A new tab was then given the same number. The old tab got no answer and no ending.
After a third restore its lost jump was answered `Accepted`, at the tick of the other tab's wave.

**Cause.** A restore skips 2^24 numbers after a body's last applied input, which comes out the same twice. The shard is silent on a number that is another session's, and a gate passed any `Accepted` on to a lost session.

**Fix.** A lost session's answers no longer depend on its numbers being its own. An input is accepted for the tick that it is stamped with, and no two generations have the same ticks. So a gate passes `Accepted` on only if its tick is the stamp, and otherwise says `TooOldToTell`.
And the shard names the numbers that it will not answer for a body's first session, apart from its answers. A gate uses that only if it is a lost session that waits under that number.
Two lost sessions of one body were also one to a gate, so the later got both their answers. Each now goes to the seat that asked.

**Rejected.** Storing each body's floor in the opening. It needs a new stored field with an entry for each body, and two restores from one store would still agree. A plain `TooOldToTell` from the shard: the new tab could have taken it for its own.

**Tests.** `crates/gate/src/tests/lost.rs`, and `a_first_session_is_told_which_of_its_numbers_are_a_later_ones`.

**Cost.** One more list in a shard's answers to a gate, which is a byte when it is empty.

## What a test of the fix found

A jump was accepted in a stall of the control group, the line dropped before its answer, and the world was restored. The resend got `TooOldToTell`, though history has the input.
[Clients resent with the stamp 0](bug-q2-old-inputs-after-an-outage.md) once a new schedule has put a tick off, and this fix tells whose answer it is by the stamp.

To pass on any answer for the stamp 0 would bring this bug back for those inputs. So a resend now keeps its stamp, and sets its top bit to say that it is outdated. A gate judges its window as it did the stamp 0,
and tells whose answer it is by the rest. No message grows. The tests are `a_lost_session_gets_its_own_answer_and_no_other_though_a_new_schedule_has_outdated_the_input` and `an_outdated_input_of_a_session_that_goes_on_is_late_though_its_tick_is_open`.
