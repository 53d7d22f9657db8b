# Bug 81: a sudden overload of a shard sets off elections, and makes ticks late

**Open.** `a_sudden_overload_of_a_shard_makes_no_tick_late`, in the simulator, is expected to fail.

**How it shows.** A shard's replicas become so slow that they can do a quarter of what they are sent. All of 12 shows then have late ticks, the worst of each 439 to 953 ms. No answer is wrong.

**Cause.** Only deciding is bounded in a turn. Reading is not, nor applying what has been committed, and no heartbeat leaves until the turn ends. The first long turn is a commit of four inputs, 30 ms at this speed, and costs the lead.
Gates then send the new leader all that is unanswered, in one message each, and reading that costs it the lead too.

**Tried,** in the simulator's model of the shell, with four shows each:

| A turn reads | Each show's worst tick, in ms |
|---|---|
| everything, as now | 439 to 953 |
| messages up to 12 inputs, and the rest wait | 433, 467, 564, 430 |
| up to 6 | 423, 420, 473, 446 |
| the newest 6, and the rest are dropped | 443, 427, 398, 393 |

So a bound on reading narrows it, and does not close it. It was not built into the mesh: there, waiting would also hold up a gate's word of who is heard, and dropping would lose inputs after any stall.

**Left to try.** All of these together: that bound, resends in small messages, and a bound on what is applied in a turn.
