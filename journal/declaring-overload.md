# Declaring overload

## The problem

No run showed P9 from start to recovery. `too-much.toml` had 24,000 players for one node, which never left overload. With 14,000 it did, but then missed one frame in five with no overload declared,
as the directors waited for one in four. And either number meant something only on one computer, where it took 8 to 11 cores.

## The system

| Option | |
|---|---|
| Declare at fewer missed frames | Any threshold leaves a band in which players lose frames and nobody says so, and a low one closes the doors for a hiccup. |
| Declare when scenes reach the gates late | That is what players feel, but a late seal or a slow network does it too, and halving the frames would cure neither. |
| **Declare when the passes have no time to spare** | A node is strained once its passes take over 24 ms of a tick, before it misses any. |

A strained node goes on at the full rate, as far as it can, until the log has declared overload. Only then does it run every second frame, and it stops that as soon as its own passes fit again.
So it never thins by choice outside declared overload. One strained node among many still closes no door: over a quarter of the venue's frames must be strained.

## The scenario

The load has to be what decides, on any computer. So one node's provisional lane gets a tenth of a core throughout, and people arrive faster and faster until the doors close.
`shows_overload = true` has the check demand each part of the story.

We first stopped the whole node for 6 ms in every 7. That showed the story, but made a node that stalls: its scenes were late at any load, and players were shown 88% of their frames outside overload.

Now the doors closed at 37 s with 1,950 in, and opened 2.6 s after those had left. 1,750 were refused, no tick was late, and players were shown 99.9% of their frames outside overload and 76% over all.
The server took 1.9 cores. In a second run the doors opened twice more on the way, as the load hovered at the limit. Both runs [miss a guard on the whole crowd](runs/misses.md#operating) in one second.
