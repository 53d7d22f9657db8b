# Bug 227: on a low budget, no welcome fitted after a change of gate

**How it showed.** `a_budget_of_100_kbit_holds_at_a_concert_whose_gate_dies_pauses_slows_or_drains` failed on 876b9023. A far player on 100 kbit/s lost their gate, went to its partner, left that one 1.5 s later with no welcome, and was never sent four final ticks.

**Cause.** Final ticks at their last call may borrow from the bucket, and so kept it near empty. A welcome could not borrow. The four that were due found 0, 89, 101 and 68 bytes, and were dropped.

**Fix.** A welcome may use half of what is there at the last call. The other half is for the partner's name, which follows it.

**Test.** That one, unchanged.

**Cost.** Not measured. It is one more comparison for each welcome.
