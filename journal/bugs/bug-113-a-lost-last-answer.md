# Bug 113: a far player left a sound gate when the answer to their last input was lost

**How it showed.** The simulator's story of a slow log failed on one deal of its seeds. Four seconds after the overload, a far player's very last input had no answer, and they moved to their partner.

**Cause.** A client asks again 60 ms after an answer was due, and gives its gate up 700 ms after. The reply takes a round trip. So 300 ms away it comes at the last moment, a second request is too late, and two lost packets cost the gate.
A player who goes on acting is spared, as any later answer shows that the gate works.

**Fix.** A player whose round trip is over 250 ms, and who has made no input for 300 ms, asks for the last second's answers then, and twice more 150 ms apart. Both clients do. They do not while the gate says that the log is behind.

**Test.** `a_far_player_does_not_leave_their_gate_because_the_answer_to_their_last_input_was_lost`, which fails without the fix.

**Cost.** Up to three more small packets after a far player's last input. The gate answers them from memory.

**Not seen.** That deal could not be had again, and 14 shows of far players alone had no such move without the fix. So the cause is the one that fits the failure's trace, and its lost packets were not seen.
