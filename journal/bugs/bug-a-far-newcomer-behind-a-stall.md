# A far newcomer whose gate stalled did not stamp ahead

**Found by** an independent test. af424dcd's client did the same.

**How it showed.** Players 280 ms away were joining when their gate was paused for 2 s. For 2 to 5 s afterwards half of their inputs were refused as late: 33 of 48 such players, against none without the pause.

**Cause.** A newcomer pings ten times a second, so twenty pings lay in the gate, and came back together with trips of up to 2 s. They passed for the line's jitter, which fades slowly, so the client could not be sure that it was far.
The pause also used up the 1.5 s for which a newcomer waits to be sure.

**Fix.** Until a player first pings at ease, pongs that the gate answered together count as their last, and their jitter is not remembered. A silence counts for no more than 300 ms of the wait.

| Tried | |
|---|---|
| For every player | One of 300 near players then stamped ahead, on a line that keeps stalling. There the bunches are the only sign that a slower trip is no longer path |
| Until the first estimate | The first pong of a bunch makes the estimate, and the rest then counted |
| Until the clock has settled | The unit test passed, and 27 of 48 were still refused on real processes. A newcomer goes on pinging quickly until they are seated |
| **Until the first ping at ease** | 0 of 48 |

**Test.** `a_newcomer_whose_gate_stalls_as_they_join_knows_from_the_first_whether_they_are_far`, in the crate `client`.

**Cost.** A far newcomer whose first pongs are lost waits a little longer for their first estimate.
