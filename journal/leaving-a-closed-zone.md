# Leaving a closed zone whose way out is full

**The problem.** A body on which a zone is closed is eased out in a straight line, and its legs do nothing meanwhile. If the only such line ended in a nook, the nook filled,
and the rest stood in the zone until it was opened, though they could have walked round a corner. A test showed it: 150 in a closed corridor, whose real way out is east and then north.

The cure has a danger. Whoever may walk may also stay, and a crowd that presses on a stage does. So each option was tried on four scenes:

- **All walk:** the corridor, with everyone making for the way out.
- **One walks:** the same, with one person at a time leaving a queue of people who stand.
- **Small pit, large pit:** a zone is closed on 581, or on 2,400, who keep pressing on the stage, with open ground behind. Version 5 clears these in 8 and 25 s.

| Who may walk | All walk | One walks | Left in the small pit after a minute | In the large |
|---|---|---|---|---|
| Whoever sees a throng in their way, until they walk into a wall | out | stuck | 24 | |
| Whoever is held up at all, until their legs get them nowhere | out | stuck | 35 | |
| Whoever has been held up for 2 s | out | 3 of 15 stuck | 0 | 160 to 196 |
| The same, until they meet a wall or a throng | out | 2 or 3 stuck | | 158 to 191 |
| Whoever has been held up for 8 s | out | 3 stuck | | 25 |
| **Held up for 2 s, and the way out ends at a wall within 16 m** | out | see below | 0 | 0, with version 5's count at every look |

The wrong guess was that time alone tells a full nook from a passing crush. At the edge of a large pit some wait over 8 s. What differs is the ground: specks pack about 60 to the square metre,
so 16 m takes in a crowd 160 m deep.

**Getting through the queue** took three more things. To someone on foot, those who stand in line count as one in a throng, and not as six. The walker slides along specks, where an eased body stops. And those who wait shuffle 5 mm away from any push,
as two who did not could wedge the walker between them. With all three, one of about 65 who held a single heading for a minute stayed wedged. The test's walkers try another direction when they get nowhere, as a player would.
When walkers also counted each other as one, and whoever was pushed did too, 2,000 who pressed into a corner had 36 pairs each, past the test's bound of 30. That was undone.

**State.** A body's layout is fixed. The right to walk is a spare bit of `barred`, and the wait is counted in `veer`, which an eased body does not use. At first the legs still read that count as a turn,
which changed the side on which specks passed each other, and the large pit took 50 s to clear. Everything is read from the body's own state and its own pairs, so a tick's reach is as it was. The corridor's test compares pieces with the whole in every second.

**Cost.** Half a minute of the corridor, in which 150 stand and over a third of them wait, takes 3,763 million instructions under version 5 and 3,951 million under version 6: 5% more (callgrind, one development build).
Ten seconds of 4,000 who press on a stage, with nothing closed on them, took 5,617 million before this code and 5,622 million with it (+0.1%).

**On real processes,** the corridor was closed through the API on 120 clients. After 14 s, 46 waited inside it. Then they walked, and all were out within 20 s.

## Those who do nothing

The rules walk nobody round a corner. So a player who did nothing stayed in the queue, as did one in a zone with no straight way out at all. Now whoever has been in a closed zone for 30 s is moved out, by the same logged event as a steward's move.

| Option | Why, or why not |
|---|---|
| A field of directions in the rules | By reading: it must be computed for each change of a venue up to 30 km wide, by every lane, and a room with no door would still hold them |
| Land them near where they stand, as beside a friend | By reading: the nearest open ground may be over a fence |
| **The leader searches for ground that they could walk to** | It is the search that a full area already uses, within the same budget for a tick. No bit of the step changes |

Owners list such bodies in their surveys, the planner times them, and the control group's leader moves at most 32 in a tick. A new leading director begins the 30 s again.
A sighting is half a second old when it is acted on, so the leader ignores one from before that body's last move, or before its own first tick. Otherwise it could undo a steward's confirmed move.
With no way to walk within three hectares, they land as a joiner does who may go anywhere. Only a venue with no room at all keeps them.
