# The stage door, and passes in tickets

## The problem

A trial of a two-stage festival found two things that no operator could work round. The manual advises closing the doors to gather a queue, and the band was then
told "The doors are closed", also with priority 255. And a ticket whose `area` admitted `pass1` was refused, since only a show's rules could give a pass, and only to a body that had landed.

## Who passes the door

| Option | Why not |
|---|---|
| Priority 255 passes | Tickets that are already issued with it would begin to pass closed doors |
| A claim of its own | The band is refused until the studio has found the claim. It can be added for crew later |
| Keep some of `capacity` for performers | One more number to get wrong, and the places stand empty |
| **The role** | Chosen. Only the login service gives it |

Performers count towards `capacity`, and may take the house over it. Leaving them out of the count would have let more fans into every show that has a band.
Overload still refuses them, as P9 says that it refuses new joins.

The checks of capacity and of the queue's order had to learn of this. They excuse only a performer whose own join ended over capacity, and only while that body stays. "Fans are at most `capacity`" was
simpler, but would have missed a fan too many in any show with a band.

A performer who is willing to wait, as the page always is, needed one more step: the gate readies a waiter only once it is told that they are called. The leader now says so as soon as it has checked the ticket,
as it does for one who already has a body.

## Where a pass is kept

A body is 56 bytes, all in use, and the step must know a body's passes.

| Option | Why not |
|---|---|
| The memo's four passes | The memo shares its word with the trail and the reward, is wiped in each tick of a show without rules, and is the rules' to overwrite. A VIP would lose the lounge to a careless module |
| A wider body | Every halo, checkpoint and digest changes |
| The high bits of `burdens` | It is counted in eight bits, and nothing proves that no old log passed 15 |
| **The high bits of `jump_wait`** | Chosen. It is never over 4, so every old log gives the same bits, and the rules need no new version |

The passes ride in the profile, which the log already keeps for each body, so `Join` is as it was. Landings, stewards' moves and ushers now go by role and passes together.

Other passes mean a new body, as another role does. Changing them in place would have needed a new kind of event, and easing somebody out of a zone that has just closed to them.
