# A line for a full area

**The problem.** The queue was one line, and a joiner with no ground kept their turn. So 400 who waited for a box that held 130 shut an empty venue of 5,000 ([the bugs](bugs/bug-a-full-area-shut-the-doors.md)).

The options were weighed on paper, and only the last was built.

| Option | Why, or why not |
|---|---|
| Turn them away as `Full` | They asked to wait, and whoever then knocked most often would get the next place |
| Mark them as missed | The missed are in nobody's count, have no order among them, and lose their place after five minutes |
| Take them out of the queue, and put the first back when a search finds ground | Everyone behind would wait while that one found a partner. An area with steady comings and goings would hold the doors most of the time |
| **Each full area has its own line, whose head stands ready** | Chosen |

An entry in the log names its line, so the order outlasts a leader. It keeps its turn, and comes before later ones in the queue if the venue is at its capacity too.
Nothing tells how much ground has been freed. So eight of a line are called, and two more for each who finds ground, until the area is full again.

An entry also has a hash of its ticket. Those far back are not read at each hello, and one who comes back with a ticket for another area must not stay in the line.

Tickets may name any rectangle, and the head of every line is tried in every tick. So there are 32 lines, and all further areas share one.

The search for ground now tells "not yet" from "none", which it did not. The leader also looks by itself, five times a second, at the whole venue and at one area that was full. Otherwise the doors would be called open whenever nobody knocked.

## What an independent test of this found

| How it showed | Cause | Fix |
|---|---|---|
| Any pass jumped the line | A line was named by the area and the ticket's passes | It is named by the ticket's `area`, and the zones in that which keep its holder out |
| At capacity, the place that someone in the area freed went to a later fan | The place was free at once, and the ground only with the next headcount | While there are lines, a leaver's place is withheld until a headcount has passed their going. That costs it about half a second |
| Two full areas made the queue too long for anyone else | Lines counted against the queue's entries | They have a bound of their own |

The tests are the three after `one_who_waits_for_a_full_area_gets_in_with_a_ticket_for_another`. Tickets that name the same ground in different ways still have different lines.
