# One way to recover

## The problem

A lane can be missing for many reasons: its node is new, was killed, was paused for a while, is replacing a slow
one; both of a lot's nodes died together; everything lost power. Directors can be missing for the same reasons.
Each reason suggests its own cure, and cures that are rarely used are the ones that do not work.

## Options

1. **Copy from the surviving twin**, and rewind the whole cluster to a checkpoint when there is none. Two
   mechanisms. Worse, they interfere: a lane that began from its twin's state has no history before that tick, so
   it cannot serve halos to a neighbour that is replaying from the checkpoint. We found this on paper, as a race
   between one recovery and the next.
2. **Always start from the kept checkpoint.** A new understudy replays up to a second that its twin could have
   handed it. In return every lane holds every tick since the checkpoint, so any lot can be replayed alone, on
   halos that its neighbours still have. If the neighbours were lost too, they are replaying as well, and answer
   when they get there. A power cut to everything is just that case for every lot at once.

We chose the second. There is no code for "restart the world": it falls out.

## What follows from it

- **Everything is pulled.** A request holds all that its answer depends on, so it can go to any replica or twin,
  twice, or again. The only things that are pushed (halos, reports, announcements) can also be pulled. There are no
  subscriptions to re-establish and no streams to resume, so a lost message and a restarted process are one case.
- **Sim nodes and directors have no disk.** Wiping or rewinding one is a restart.
- **A checkpoint counts only once it is in the log**, with its charts and digest, after two of three archives
  have synced it. Then everybody means the same one, and the log knows what it may drop.
- **No tick is ever reassigned.** We first meant to move unfinished ticks to a new plan when their owner died.
  With three directors announcing on their own, one of them could have made the tick final under the old plan
  already. Instead a tick's plan is the one in its sealed orders, for good, and whoever is cast next steps the
  ticks in between on the dead owner's behalf, as an understudy would.

## A trap that we saw in time

Answers to pulls were first to be matched by a counter. After a restart the counter starts again, and an answer
from the process's previous life, still on its way, would pass for the answer to a different question: a lane
would step a tick with some inputs missing. The tag is a hash of the question instead.

## When no checkpoint can be kept

This section and the next have been replaced by [checkpoints that need no archive](checkpoints-that-need-no-archive.md).

Starting from the kept checkpoint means holding every order and chart since, and with a majority of the archives away that had no end.
Sim nodes and directors could forget them, and pull or work them out again. But orders would then come in a window, a node's running lanes would share that
window with one that is replaying, and the director takes a node with old orders for deaf. Long replays are where the simulator last found faults,
so we did not build it. **The venue waits instead**, after 20 minutes, as it does for any other lost majority, and goes on by itself. The
price is a show that stops where it would have gone on, with a recovery that was by then minutes long.

## A replay beside the live lane

A lane remembers 20 s. When no checkpoint had been kept for longer, and somebody who started from the old one asked for an early tick while finality was held up, the lane
used to give itself up and go back with them. With the archives away it then had neither state. A standby director that had restarted, and a pause of 4 s in the log, stopped the venue until they returned.

To fetch the checkpoint first and then swap would leave a gap: one lot could swap, and the archives go before its neighbour had. So the lot is now stepped again by a second lane,
and the live one is never touched. That costs a second history for as long as the replay lasts. The same story now stands still for under 6 s, 4 of them the log's.
