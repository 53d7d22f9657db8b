# Every gate called its roll at once

**Found by** the events of two full houses, while we looked for the cause of late ticks after faults.

**How it showed.** The control group's leader stalled for 30 to 150 ms every three seconds, to the tenth, on machines that lost no time to their hosts. In one run of cf3f1151 that cost it the lead 15 times in 45 s.
Lanes need a tick's events, and shards the control group's marks. With one replica of a shard away there was no slack for that, and many late ticks fell on those moments.

**Cause.** Each thread of each gate names its players every third second, counted from its start. Gates that start together, as in every rehearsal and after every switch, did so in the same millisecond: 80,000 names in one turn of the leader.
A new leader's tables are empty and must grow, so its turn was longer still, and it lost the lead in turn. No smaller crowd shows this, and the simulator does not charge for it.

**Fix.** Each thread has a moment of its own by the venue's clock, which nothing that gates go through together can bring into step. A roll of about 560 names now comes every 20 ms. In two full houses with faults the leader then had no stall over 18 ms, and no election.

**Test.** `gates_that_start_together_call_their_rolls_apart_and_each_every_three_seconds`, in the crate `gate`.

**Cost.** None.
