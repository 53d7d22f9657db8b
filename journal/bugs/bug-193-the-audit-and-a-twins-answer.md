# Bug 193: the audit's checker crashed when a session got the answer to its twin's question

**How it showed.** Found by a check of the rehearsals, once. `audit/run --seed 31` ended in a `KeyError`, with no verdict. No answer was wrong.

**Cause.** One session asked for exact state, and 3 ms later another of the same player took over at the same gate. A gate answers the player, and the answer names its tick and body. The checker looked for the question on the second session's tape alone.

**Fix.** It looks on the twins' tapes too, and still fails if that player never asked.

**Test.** The same record, which is too large to keep, crashed without the fix. With it every check of safety passes, and 57 of 57 doctored records are caught. A second review found it as strict.

**Cost.** None.
