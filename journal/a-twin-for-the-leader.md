# A twin for a shard's leader

## The problem

At a full house answers took 51 to 62 ms at p99, and seals 331 to 354. In four runs of seven one shard had a second in which answers took 146 to 272 ms at p99, and up to 3% of far inputs were refused.
Each of those seconds that we could place had a change of leader in it.

We had expected stalls of 30 to 100 ms, ended by elections. The replicas' events of two runs showed something else. Of nine changes of a shard's leader, two were elections after a stall. Three gave the lead back to the preferred replica.
The other four ended a **bad spell**: for 0.3 s or more the leader's machine was slow at everything, with syncs of up to 33 ms and round trips of up to 22, and no stall of over 21.

| Ten seals in a row, ms after their ticks' starts | And the successor's first |
|---|---|
| 338, 338, 358, 333, 315, 331, 325, 323, 315, 314 | 312, 312, 312 |
| 326, 349, 327, 330, 345, 328, 318, 322, 317, 315 | 314, 313, 314 |

So the leader did hand over, in 7 ms, but only as the spell was ending. It was that patient because a change of leader was dear: every gate sent the successor all that was unanswered, on top of what it had sent again after 50 and 100 ms.
