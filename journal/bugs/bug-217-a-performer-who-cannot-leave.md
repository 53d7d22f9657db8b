# Bug 217: a far performer who went on giving cues never left

**How it showed.** Found by fresh seeds of the simulator: concerts 620,576, 620,585 and 620,689. A performer who had asked to leave was still waiting many seconds after the storm. The first fails on f0d449a0 too. It was not tried on real processes.

**Cause.** A leave waits for the verdicts on its player's cues, which come one to a round trip, and the clients took further cues meanwhile.

**Fix.** Both clients refuse a cue as `NotAllowed` once their player is leaving, as they do an input.

**Test.** `a_leave_is_not_put_off_by_further_cues`, which fails without the fix, and the recorded conversations for TypeScript. The three seeds now pass.

**Cost.** None.
