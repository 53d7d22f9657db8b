# A wrong result

With one bit flipped in one lane, the wrong tick became final before the alarm in 5 of 12 runs. In 2 the wrong state was also kept as a checkpoint, so the restart that should have cured it made it permanent.

| Wait for both lanes before | Cost | Gain |
|---|---|---|
| each tick is final | Every tick waits for the slower lane, and a dead node makes ticks late until it is dropped. That is what understudies are there to prevent | No wrong tick is ever announced |
| **each checkpoint is kept** | A few milliseconds that nobody waits for; after a failure, until the new lane has caught up | The wrong result ends at the alarm |

We chose the second, and [say what it leaves open](../docs/operating.md#results-differ). Only the second was built.

Who counts as a second lane was the hard part. If only lanes that have caught up did, then a lot would have one for the quarter of a second after its understudy fails, and that is when the simulator
got a wrong checkpoint kept. If every lane that is cast did, a venue could stop keeping checkpoints for good: a new lane may need halos that its neighbours have forgotten, and only a newer checkpoint
would let it in. So every lane that is cast counts, until none has confirmed anything for 10 s. Then one checkpoint is kept on one lane's word, with a warning.

Our first story passed without the change. Its understudy was paused 100 ms after the owner went wrong, and had raised the alarm by then. It now strikes both at once, at 16 phases of the second, and fails if the check is taken out.
