# Answers that claimed too much

**The doors.** With slow disks the venue was overloaded, `operate open-doors` said "The doors are open", and the next join was refused. The command printed a fixed sentence, though the operator is only one of
six things that keep a newcomer out. Now the control leader, which decides joins, lists them, and the API, `operate` and the console pass that on. Reading a director's cluster state would have been less code, but it
may be stale, and knows nothing of capacity or gates. The cause of an overload is not told: only the leading director knows it.

**Other calls** were read for the same fault.

| | Was | Is |
|---|---|---|
| A move into a zone that does not admit the player | "there is no such zone, or nowhere to stand there" | A refusal of its own |
| `revoke` while nothing can be confirmed | Would have stopped after the keys, with the stewards still in office | Puts all of it in force, and then says that it is not confirmed |
| `GET /venue` | 0.2 came back as 0.1999969482421875 | The fewest decimals that are read back as the same units |

**Knocking at a full door.** The wait before the next try was a hash of the player's number, so it was 5.1 s for some and 10.0 s for others, at every refusal. It is now a hash of the number and the time.
