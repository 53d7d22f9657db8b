# Players never get the last ticks before a switch

**Found by** an independent test of a record of clients. It is open.

**How it shows.** A player played through `change --shards 2`. Nine final ticks, which applied six of their accepted inputs, never reached them. Just after the switch, `exact` said `NoLongerKept` of ticks that were under 120 final ticks old. History has them all, and no state is wrong.

**Cause,** from reading the code. The command steps the old generation's last ticks itself, and nobody announces them. The new gates and sim nodes begin at the opening, with nothing of the ticks before.

**What it would take.** The new parts would have to be given the old generation's last states, which may be of other rules. That has not been tried.

**Test.** `the_last_final_ticks_can_be_asked_for_after_a_switch` is expected to fail.
