# The console showed a tick as sealed before its window had closed

**Found by** the console's browser test, which failed once on a busy computer. It did not print its figures, so the cause is from reading, and a unit test shows it.

**Cause.** A tick is sealed when its last group has sealed it. The console took the last of the groups that it had *heard from*.
It asks each part at its own moment, a part may not answer, and a seal that is applied between two leaders is told by neither.
So it could have a tick's step and announcement with only the control group's seal, which is due 200 ms into the tick, where the shards' are due at 258.

**A wrong guess.** That one stage was shown after the next. The seal, the announcement and the gates' hearing were already put in order.

**Fix.** A tick has no time for its seal until every group has told of it. The shards are counted from those that have told of any tick that is shown, back to the start of its schedule, and there is at least one.
That serves a recording too, whose generations may have different shards.

**Test.** `a_tick_is_not_shown_as_sealed_until_every_group_has_told_of_it`.

**Cost.** A tick whose seal nobody told of is left out of that row of the table.

**Its limits.** The last shards are not counted if they have been silent for all of those ticks. The times of the step and the hearing are those of the lots and gates that have told.
