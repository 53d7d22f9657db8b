# After a takeover, a refused input kept the old session's intent alive

**Found by** an independent test of af424dcd (TC3).

**How it showed.** A session was walking its body, and another took it over. The new one's only input was `Late`, or it made none while the old one's were answered `Absent`. The body walked on for as long as it was watched.
The libraries make a refused intent again, so it took a client of one's own.

**Cause.** The shard took an *answered* input for one that had given the intent, in two places: the highest number said whose the intent was, and the last answer said when the old session had last been heard.

**Fix.** An account also keeps the highest number that was accepted, and for how long it has had only refusals. Both fit in the spare bytes of its cache line. A summary of an older format has 0 for both, which reads as it always did.

**Cost.** Two bytes for each body in a shard's summary.

**Test.** `refused_inputs_of_either_session_do_not_keep_the_old_intent_alive_after_a_takeover`.
