# The bytes of a frame

These columns have given way to [confirmed frames](confirmed-frames.md).

## The problem

Traffic to players is most of a show's bill. At a full house each is sent about 275 kbit/s, and the aim was 220 with nothing thinned. **That is missed.** Frames are 8% shorter in a pit and 1% in a plaza,
and at a full house the whole crowd takes up what they leave.

## Where the bytes go

These are from `cargo bench --bench whole_crowd -- show`: real physics, 40,000 bodies, and four players' packets, before the change.

| kbit/s | Packets' headers | Frames | Deltas of the crowd | Fine layer | The crowd's headers | Answers and pongs | All |
|---|---|---|---|---|---|---|---|
| Pit | 18 | 111 | 108 | 14 | 6 | 2 | 259 |
| Plaza | 18 | 108 | 112 | 12 | 6 | 2 | 258 |

The entropy of each field, in bits for a view, is from its histogram over 17 s. Numbers are by arithmetic, for a sorted set.

| | Views a frame | Number | Place | Facing | Height and pose |
|---|---|---|---|---|---|
| Nearest, pit; plaza | 30 | 11.8; 10.8 | 16; 18 to 19 | 2.2; 6.4 | 3.2; 0 |
| Final, against those | 29 | 0 | 9.3; 12.2 | 0.4; 0.8 | 4.0; 0 |
| Farther | 35 | 9; 8 | 13.2; 15.2 | 0.6; 3.5 | 3.1; 0 |
| Nearest, against the last tick's | 30 | 0 | 3.5; 5.8 | 0.1 | 2.9; 0 |

With an estimated 650 bits of headings, digest and grid, a frame that stands alone cannot be under 92 kbit in a pit, or 95 in a plaza. The deltas are [mostly rounding noise](the-whole-crowd.md).
So with no fine layer at all, the floor is about 228.

## Options

| | Bytes of a frame without its grid: pit; plaza | To pack; to read, ns | |
|---|---|---|---|
| By rows, at each list's widths | 440; 435 | 675; 1,770 | Until 9794cf99 |
| **By columns** | **403; 431** | **670; 1,770** | Built |
| Both axes as one number, in mixed radix | est. 8 fewer | A division for each view | Not built |
| Against the last final scene that the player has confirmed | est. 60 fewer | 500 bytes more for each player, out of the cache | Not built |
| Every scene against its last, confirmed | est. 200 fewer | 48 KB for each player | Not built |

Times are the best of 100 passes over 400 recorded frames. Reading was then made to take eight values at a time, which was not timed on a quiet core.

Only the last option reaches 220. But that estimate is for a base of one tick ago, and a confirmed one is a round trip and a receipt old. A partner would need the old code as well, and a final tick that cannot be read because another packet was lost counts as skipped.

**By columns,** each field has its own width, and leaves out its zeros if that is shorter. Facing counts from the player's own, as a pit faces one way. One surfer no longer widens the height of all who jump, and being airborne is foreseen from height.
Numbers take 0.4 bits more than in a Rice code, but need no sums. In `fan_out`, whose bodies face every way, frames are 1.6% longer than before.

In `show`, frames went from 110 to 101 kbit in the pit and did not change in the plaza. The fine layer went from 14 to 21, and joins in the pit from 11.3 to 10.3 s.
The bill falls only where the fine layer is already at its widest, as it is in smaller crowds.

## What would lower the bill, and thin something

- The fine layer fills every packet up to nine tenths of the ceiling. It is 15 to 21 kbit at a full house, and an estimated 45 with 10,000 bodies. No guard asks for it.
- The coarse grid takes 5 kbit, also for a player who has the whole crowd.

## A hidden page

It was sent everything. It now asks for a budget of 0 after 10 s, and gets only its own body, in every tick of both lanes, two ticks to a packet. That is 32 kbit in the test's fullest second, of which most is headers, the grid and answers.
The wait is because the whole crowd takes up to 13 s to come back.

The first version also lowered the ceiling to 100 kbit. The last second's bytes then counted against that, and 22 final ticks did not come. A hidden player now keeps the ceiling, and only their pace falls.
