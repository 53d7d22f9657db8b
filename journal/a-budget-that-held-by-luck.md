# A budget that held by luck

## The problem

The simulator's tests at 100 kbit failed after nearly every change that dealt their shows anew, and [a cut between gates](bugs/bug-148-two-sound-gates-on-a-thin-line.md) passed that budget in one show of eight.
Full houses sent some players up to 330 kbit of 300, always from two gates or three, and nothing said when those had sent it.

## At 100 kbit

We printed every packet of the fullest second of four shows, and of one with late cues. We had expected the overdraft. It was the cause in none.

| Seen | Rule now |
|---|---|
| A gate that had no partner to name borrowed the partner's share. Its player stood by at another gate, whose `Ready`s came on top | Only a gate that knows of no other borrows |
| A gate replaced a partner that it could not hear, and took its whole rate while that one was covering | Any gate that has been named may be sending, on every budget, until it promises silence or the player has reached the next |
| The old gate covered, and so did the next partner. Three senders of every tick need 103 kbit | While a former gate may be sending, a low budget is not given a partner that is covering |
| A mover was sent ten pongs a second, a fifth of their gate's share, and no cue found 521 bytes in one piece | One a second, while that share is short |

And the rate of a gate whose player is changing gate or partner now leaves out a third gate's bucket and trickle. They were only made up for afterwards, by what the player can do without.

| Shows, with 60 far players and two long cues a second | Over the budget | Fullest second, kbit | With a late cue | Longest without own state |
|---|---|---|---|---|
| A cut of 9 s, before: 48 | 6 | 109.2 | 14 | 934 ms |
| After: 240 | 0 | 99.6 | 0 | About 550 ms |
| A drain, after: 54 | 0 | 99.2 | 0 | About 700 ms |

The changes were not played apart. The fullest seconds were then those of a join, in which a bucket that begins full is spent on the far crowd, and a partner steps in. That was still too near.
So on every budget, what the player can do without now leaves room for all that a partner may send unbilled: the lent share and the overdraft, below. It costs up to 7 kbit/s of the next 200 and the whole crowd.

## Why no rule makes it certain

We looked for a rule under which the sum cannot pass the budget, whatever each gate believes.

- **Fixed shares** do that for two gates. But the own gate would never have over 197 of 300 kbit, and a typical player is sent 202. At 100 it would have 48, which final ticks and cues fill.
- **A share is lent,** so a partner that steps in sends for up to 75 ms before its gate has stopped using it. That is 365 bytes at 100 kbit.
- **The overdraft** is 550 bytes for each gate. A partner's bucket cannot hold a long cue and the next frame, so without it one of them is late. Allowing it only where the last second has room would take a list of that second's packets.
- **Three gates that cannot hear each other** must all send every tick for a round trip, or the death of two would cost one (P4). At 100 kbit that does not fit. It now takes a cut that begins during a change of partner.

So a low budget can still be passed by three gates, or in a second that final ticks, cues and the nearest fill by themselves, from full buckets to overdrawn ones. We have seen neither since.

## At 300 kbit

The fullest seconds came just after an outage, with about 165 kbit from each of two gates, while bots were up to 2.3 s behind. Reading gave two ways for both gates to send in full for long. **Neither has been seen in a trace.**

- A client told its old gate a tick after it had greeted the new one, so a stall of the client in between had both sending. It now tells both at once. The new gate's first frame has the tick before too.
- A slow gate could go on for as long as that word lay unread. While packets wait to be read, a player whom it has asked to move now gets only the nearest and final ticks, for which the next gate leaves room.

A report's `over_the_ceiling` now lists each packet of such a second, with how long it was held up after it was written. That takes no memory and no time.
