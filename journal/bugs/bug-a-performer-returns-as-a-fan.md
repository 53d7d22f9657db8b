# A performer kept their place in a full house as a fan

**Found by** an independent test of [the stage door](../the-stage-door.md).

**How it showed.** A performer entered a full house, and came back on a fan's ticket. There were then more fans than `capacity`.

**Cause.** Whoever changes role has a place held, and [the capacity does not count against that](bug-h1-between-two-bodies.md). The stage door came later, and its places were never within the capacity.

**Fix.** While the house is over its capacity, a performer who is demoted, or who joins on a fan's ticket, is shown out with no place held. They are then a newcomer, who is told `Full` or queues.
The leader decides that and logs an ordinary `ShownOut`, so no stored record has changed. In a house that is not over, they keep their place as before.

| Not chosen | Why |
|---|---|
| Refuse the fan's ticket, and leave the body | A demoted performer must leave the stage, and one who is willing to queue would wait behind their own body |
| Note in the state whose held place was a performer's | It would also close the case below, for a new field in every snapshot |

**Test.** `a_performer_who_has_put_the_house_over_its_capacity_keeps_no_place_as_a_fan`.

**Left.** A performer who changes to another performer's body, gives that session up within the few ticks between the two, and shows a fan's ticket, still has the held place. This is known from reading the code.
