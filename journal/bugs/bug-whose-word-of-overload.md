# `check` believed old word of overload

**Who found it.** Reading the check, after an independent test of the core had questioned which directors' events it reads.

**How it showed.** In doctored records. Overload waives the guards on provisional state, and P9 is judged by it, so a wrong span can pass or fail a run.

**Cause.**

- Every director records what it hears of the doors, and the check merged their words by time. One that heard late could begin an overload that was over, or end the next one.
- A gate's own overload was ended by the onset of any fault, though a slow or paused gate stays overloaded and does not say so again. It was not ended by the gate's death or by a switch,
  and then lasted for the rest of the run.

**Fix.** A director is believed only if it has announced the tick at which the doors last changed. A gate's overload ends with its process. The tests are in `check/tests/declared.rs`.

**What failed.** Two rehearsals with a director that was paused through a whole overload did not show the first case: on waking it heard only the latest state.
To believe only the leader was rejected, as one that hears late also takes itself for the leader.

**Cost.** None.
