# A seat and its ticket

**The problem.** Between a hello and its welcome, a gate keeps a caller in up to five tables: tickets to check, doubts, joins, first hellos and untold endings. Each knew the seat by its connection, number and attempt.
The client picks all three, and a seat could be removed while a table still held it: by the sweep, by a stranger's `Bye`, or by `forget`. The next hello then made the same name, and inherited the old check or join.
An independent test [ended a gate so, and kept a performer on stage](bugs/bug-a-seat-took-another-ticket.md).

| Option | Verdict |
|---|---|
| Purge every table wherever a seat is removed | Three places and five tables, kept in step by hand. That is how the bug came about |
| Never remove a seat while anything is pending | A stranger's seats would then cost memory that no ticket pays for |
| Let a join carry its own pass to the seat | It mends joins, but a stale refusal, standby or ending would still reach the wrong caller |
| **The gate numbers each reservation** | Chosen. One comparison, in `SeatEntry::waits_for`, makes every stale record harmless. Eight bytes a seat, and none in the rows that inputs and frames read |

`Connections::seat` also refuses a player who is not the pass's, or whose role it does not allow. Where seats and players might disagree, a message is now dropped, and no longer ends the process.
That would hide a mistake, so a seeded test checks that the two tables agree after each of 30,000 random steps.

## Which ticket is the newest

A ticket need not say when it was issued. The old rule took the one that ends later, so a renewal could not take time away.

| Option | Verdict |
|---|---|
| Require `iat` | It breaks every login service that leaves it out, and has whole seconds |
| Remember replaced tickets, and ignore them | A signature is deterministic. A service that gives a right, takes it and gives it again, with one `exp`, issues the first ticket twice |
| **The last to arrive holds** | Chosen. A delayed old one holds until the client's next repeat, and those come after 250 ms and then at gaps that double. Showing an old ticket on purpose gains nothing, as one could reconnect with it |

A ticket with a lesser role closes the seat, and does not end the session there and then. It may be a delayed one, and the hello that follows settles the matter through the log.
