# Bug 124: `who` said that a body was nobody's when its questions were lost

**How it showed.** With the way up cut for 2 s, `who` gave nobody for a body that was in. Programs are told to keep the answer. Found by a check of the clients, on real processes.

**Cause.** Silence is how a gate treats a body that has never joined, and both clients took eight silences for that.

**Fix.** They give the error `Unanswered`, which in C and C# is the event `Unknown`. Only a gate's own word is told as nobody.

**Test.** `a_question_that_is_lost_every_time_is_not_taken_for_the_answer_nobody`, and `a look-up that no gate answers fails` in TypeScript.

**Cost.** A body that has never joined now gives that error too. A gate's word on it could come from a replica that is behind, so it has none to give.

**Review.** The scripts that showed it were run in TypeScript, changed to catch the new error. With the way up cut `who` failed as `Unanswered`, and gave the person when asked again. Nobody was said to be nobody, also at 100 kbit. Rust was only read, and C and C# were not run.
