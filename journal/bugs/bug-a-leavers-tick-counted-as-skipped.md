# The bots counted a tick as skipped that a relay still held

**Who found it.** An independent test: [a full house](../../benchmarks/runs/shared-machines/y7-peak-83ef539d.json) on shared machines.

**How it showed.** Two players were "never sent" tick 2196, while a gate and its bots stood still for 129 ms. Everyone else had it within 411 ms.

**Cause.** The record was wrong. We first looked for a way in which a client and both gates could each take a tick for done, and found [one](bug-a-partner-that-never-covers-again.md) that makes ticks late, but none that loses one so quietly. The times gave it away.
Tick 2196 began at 44.543 s, and so was overdue from 45.043. At 45 s a tenth of the plaza leaves, and a bot that begins to leave gave up every overdue tick at once. These bots woke from their stall between 45.043 and 45.077, and took their turn first.
Partners had sent the tick in time, but their copies are read on the partner's machine, and had yet to be relayed. No other tick could have been hit, and no other was.

**Fix.** The ticks that are overdue when a player stops being owed any are given up only after a second, or when their life ends. A copy that comes meanwhile counts with the time at which it was read, so one that is really late still is.

**Test.** `a_tick_that_a_relay_still_holds_as_its_player_leaves_was_not_skipped_and_one_that_nobody_sent_was`, in the rehearsal.

**Not explained.** In [another run](../../benchmarks/runs/shared-machines/y5-peak-125067c3.json) one player got a tick at 915 ms. That is when one comes that was lost and asked for from 200 ms away. The record does not say where it was lost.
