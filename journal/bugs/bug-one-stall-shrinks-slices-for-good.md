# One stall shrank a thread's slices for good

**Who found it.** A new test of [starved gates](../catching-up-under-overload.md#frames-before-reading), whose slices would not grow.

**Cause.** A slice is cut short if a whole one would outlast the time until inputs must be read, and a slice that is cut short is not measured. That time is at most a tick.
So once a slice had taken over 33 ms, as when a host stops a thread in the midst of one, every later slice was cut short, and nothing was ever measured again. The thread sent as few as eight frames a turn until it ended, and each turn may read for 4 ms.

**Fix.** A whole slice is taken to last no longer than slices are sized for.

**Test.** `slices_grow_again_after_a_stall_in_the_midst_of_one`, in the gate.

**Cost.** None. On shared machines nearly every thread must have been in this state, but what that cost a full house has not been measured apart.
