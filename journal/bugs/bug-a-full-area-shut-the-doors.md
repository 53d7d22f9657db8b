# L2 to L4: the doors, when ground is full

**Who found it.** An independent test of the system's limits, on real processes.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| L2 | Fans who queued for a full box kept everyone out of an empty venue. `operate queue` counted half of them | They kept their turns, before everyone else | [A line for each full area](../a-line-for-a-full-area.md) |
| L3 | With no ground left, joins had no answer, and the doors were called open | "No room" always meant "ask again" | One who does not queue is told `Full` after 3 s. The obstacles `no_ground` and `full_area` are new |
| L4 | Each new control leader landed 215 more on a packed crowd | It took all ground for free until a headcount came | It lands nobody until it has a headcount that is later than the last join before it |

**Tests.** In `control/door.rs`: `a_full_area_holds_up_only_those_who_want_it_and_the_operator_is_told_of_them_all` and the four after it.
The log's tests had a director who never sent a headcount, and it now does.

**Cost.** After an election, joins wait for the next headcount: up to about half a second, or for as long as no lane can step. A place in the queue is one byte more, or about 20 in a line.
