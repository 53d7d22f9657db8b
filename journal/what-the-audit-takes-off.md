# What the audit takes off

**The problem.** On five virtual machines [the audit](runs/audit.md#the-miss-on-b3786de) failed one guard: acknowledgements took 50.9 ms at p99, against 50. The promise is "beyond the player's own round trip", and the
audit took none off. On one computer that had not mattered.

| Option | |
|---|---|
| Have answers wait 30 ms for a frame, and not 35 | More packets that hold only answers, on every gate, to meet more than was promised. Not built |
| Run it again | It might well have passed, and would have shown nothing |
| Take off each player's least round trip, everywhere | Our first mend. A review showed that on one computer it would hide a gate that held every packet |
| **The same, only across a real network** (kept) | On one computer the check is as it was |

**The check was changed after it was missed,** so that run stays a failure. By the new one it took at most 49.8 ms; what was kept of its record does not allow an exact figure. Its first 34 s were at 59 ms, and we do not know why.

The same look found the audit too lenient elsewhere: a fault within 10 s of a majority's return was not held to its 2 s. That allowance now ends when the venue has recovered. Both kept full records still pass.
