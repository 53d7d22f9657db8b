# An attack on missed ticks and budgets

An independent review read [asking for final ticks](every-final-tick.md), [the window's edge](guards-missed-for-a-reason.md) and [the billing of partners](the-whole-crowd.md#the-ceiling)
against the promises, and played simulated shows with fresh seeds. Nothing on this page was run on more than one computer.

## The window

Gates had come to accept inputs up to 1 ms late by their own clock, in case it was ahead. But P3's refusal has no allowance, while acceptance has 0.1%. A gate whose clock was right, or behind, accepted
late inputs by design, and the check's own 10 ms of slack could never have seen it. So the window closes at 300 ms again.

The refusals that it was meant to cure may have been the bots'. They took a pong's way down, by two clocks, for an input's way up. That doubles the difference between the clocks where it should remove it:
bots 0.8 ms behind counted as in time inputs that were over a millisecond late. They now measure both ways, and take the venue's time from the median gate. The input's own gate would be simpler, but would excuse its wrong clock.

## One lost answer cost a sound gate

A gate did not answer a repeated input while its player had no traffic to spare. Since partners are billed by the tick, an honest player can have none for seconds. One whose last answer was lost then waited 700 ms,
and hung up on a gate that was sending them every frame. The test of estranged partners passed by the luck of its seeds.

| 240 players, and a gate that loses its partners for 2 s | Shows with a late or skipped tick, at 200 kbit | At 150 and 190, two seeds that had failed |
|---|---|---|
| Before | 10 of 10 | both |
| Three old inputs in a frame are answered again, whatever the pace | 0 of 10 | both |
| And a client keeps a gate that still sends frames until the next has welcomed it, even if that is not yet its partner | 0 of 3 | neither |

From far away only one repeat fits into the 700 ms, so two lost packets can still cost a change of gate. They no longer cost a tick.

## A new seat that stayed behind

A new seat begins about four ticks behind, and caught up only within its pace. With a partner billed all the while it never did, and ticks came at up to 515 ms in 3 of 12 shows with two drains at 200 kbit.
An overdue tick may now use all the room under the ceiling, and in those shows the worst is 415 ms, but for the player below.

## Asking for every old tick

It passes no budget and holds up none of the asker's fresh ticks. But an old tick is searched for outside the cache: 600 players of 40,000, in 200 lots, who asked for all in every frame took a gate from 0.33 s of each second to 1.2,
on a busy computer. A player may now have 128 at once and then four a second, which came to 0.5 s.

## The bots' traffic meter

It is exact for datagrams. On a stream it can move bytes earlier by as long as the bot had not read, which is a turn of 1 or 2 ms unless the bot is behind. So it cannot hide a rate that is too high, but it can hide a
real bunch that comes during a bot's own stall. A test now holds it to a count by brute force.

## What is left

- Simulated players may dial the gate that they are leaving. Clients with a list of gates do not, but one address may stand for many. In one show of twelve such a player tried both draining gates in turn, and got six ticks 2 s late.
- A gate never sends again a tick that it has only in part, and a partner is not asked.
- A new session that takes over an old body asks for the 64 ticks before it came, which it does not need.
- The check's allowance for a budget under 140 kbit can begin up to 2 s before a second gate sends.
