# Lanes caught up slowly on a lossy network (seed 2006124)

**Found by** the simulator. An independent review noted that the seed passed only by its deal.

**How it showed.** After a stall of 19 s, with 5% of inner messages lost, lanes took up to 4 s to get back within a second of the schedule.

**Cause.** Lanes that catch up go in step, so all lose the time that any one waits. They waited as long as a lane that keeps up can afford: 12 ms for a halo, and 100 ms for a portion of inputs.
We found which waits mattered by sparing one kind of message from loss at a time, in the test's six shows:

| Never lost | Slowest show |
|---|---|
| Nothing | 4.0 s |
| Reports and announcements | 3.8 s |
| Inputs | 2.2 s |
| Halos | 1.6 s |
| Nothing, with the fix | 1.2 s |

**Fix.** A lane that is over a second behind waits twice as long as its halos usually take, and twice as long as its last portion took. Neither is longer than before, so slow disks and heavy lots are asked no more often.

**Cost.** A lane that is catching up asks for some halos and portions that were only slow.

**Test.** `a_long_stall_on_a_lossy_network_is_caught_up_with_in_two_seconds` was expected to fail, and passes.
