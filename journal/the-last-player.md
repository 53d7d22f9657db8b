# The last player

## The problem

At [a full house on shared machines](a-full-house-on-shared-machines.md) the median tick was final at 341 ms, and reached the last player at 410. Nearly every late tick had missed the 500 ms at a player, some by 200, though each player had a partner.
Hosts there take one core at a time, for 5 to 120 ms. So one thread of a gate stalls while its backend goes on sending heartbeats. Our scenarios pause whole processes, which partners notice within 25 ms.

## Final ticks

Two gates of the test rig, for a minute of virtual time. Provisional views come at 22 to 30 ms, and announcements at 331 to 341. The own gate's frontend loses about a third of its time, and the partner's 7%.

| Each by itself | Age when first sent: p50, p90, p99, worst | Packets |
|---|---|---|
| Before | 361, 402, 430, 480 | 2,148 |
| **A round waits for a final tick** that is expected within half a tick | 340, 385, 430, 483 | 2,137 |
| **A partner covers 60 ms after it heard of a tick** that some thread has had no round with, and not at 430 | 361, 393, 401, 474 | 2,296 |
| **A thread that wakes sends covered ticks too,** if they can still be in time | 361, 402, 430, 459 | 2,148 |
| A second final tick does not wait for spare room, unless the line is narrow | No change: this rig has no hold-ups | 2,148 |
| All | 339, 383, 401, 449 | 2,252 |

The first costs provisional state the gap between the two views, here about 10 ms. Where the final view comes first, as on a quiet computer, it does nothing.
The 430 could not simply be lowered, as one player on a narrow line makes a sound gate's `sent` a tick older. So heartbeats have a third tick, `offered`.

### On real processes

`ten-thousand.toml` cut to 1,500 players, on three gates of two threads, with 3 ms between machines, on six cores. For 26 s `ptrace` stopped each thread of the gates by itself, for 35, 10 and 3% of its time.
That is far harsher than the fleet: half of the other gates' players have the worst gate as their partner. Each figure is one run.

| | Late at a player | Other late ticks | Last player, p99 | Worst |
|---|---|---|---|---|
| Before | 4, 7, 6 | 1, 3, 3 | 487, 489, 480 | 531, 1,134, 1,786 |
| All but sending covered ticks | 12, 5 | 3, 3 | 505, 493 | 1,563, 1,373 |
| All | 0, 0, 0 | 7, 13, 7 | 455, 464, 457 | 483, 500, 471 |
| **And the two changes below** | 0, 0, 0 | 4, 3, 3 | 450, 457, 449 | 481, 492, 479 |

- **Ticks of over a second had been sent by nobody.** A partner's backend undertakes a run of ticks, and says so. If its frontend slept until the next run had replaced that one, the first was never sent, and the own gate had left it out.
  The player had to ask. A frontend now remembers where an unfinished run began.
- **Sending every covered tick only moved the lateness.** A gate that heard of a tick after 400 ms then often beat its partner by a moment, and P4 goes by whoever sends first. Such ticks are left to the partner, as all were before.

What is left, as far as we looked, are ticks that a gate heard of late while its partner was slow too.
One later run, with earlier provisional passes and the deeper buckets below, had 4 late ticks, one of them at a player, after 538 ms. Its median final tick was 6 ms older, probably as the two views were then over half a tick apart.

On a quiet computer of 32 cores, in turn with the commit before, `ten-thousand.toml` took 8.84, 8.89 and 8.59 server cores against 9.12, 8.82 and 8.56. Ages did not change. The fullest second fell from 294 to 296 kbit to 288 to 290.

## The ceiling

Players had been sent 302 to 344 kbit in a second. **These causes are inferred from the bots' warnings, and were not reproduced.**

- In one run the same ninety players passed it again and again, by up to 3,200 bytes. Gates had sent 365 elsewhere, which on that rig puts their frames through a tunnel that stalls. A hold-up counted only from 200 ms, the longest that our own client
  keeps an acknowledgement. The limit is now 25 ms and twice what that peer usually takes.
- In two runs it was passed by under 500 bytes. The buckets added up to the ceiling exactly, with nothing for the 8 ms by which packets may leave late, or for a heartbeat's way. The whole crowd now leaves 800 bytes a second.
  For a player with no partner that spoilt a frame after their gate's death, so they are spared it.
- A partner stood in with the whole crowd when the gate's *slowest* thread stood still. It now goes by the quickest.

The overdraft at a tick's last call was suspected, wrongly: only a bucket that is short has one.

## The whole crowd on a thread that stalls

A bucket holds 43 ms of its rate, and a frame fills one packet, so what a stall costs was never made up. Earlier cover made that 4% worse. A thread that has lately lost a twelfth of its time so now trades 2,400 bytes a second for as much depth,
and spends what it has kept in further packets. The rig, with 28,000 who stroll and four players, for 15 s:

| Time lost, about | kbit/s: before, now | Share drawn | Worst frame, cm | Packets a second |
|---|---|---|---|---|
| 1% | 239, 239 | 1, 1 | 38, 38 | 31, 31 |
| 15% | 224, 230 | 1, 1 | 38, 38 | 30, 31 |
| 35% | 200, 218 | 1, 1 | 62, 38 | 28, 31 |
| 50% | 174, 208 | 0.76, 1 | 421, 38 | 27, 31 |

A full house needs more than this crowd, so a machine that loses half its time may still miss those guards.

## Not mended

**The band from 250 to 300 ms** lost about 1,750 timely inputs in 940,000. By the worst seconds' shares, about 1,000 were in the 1.4 s before players with a sudden lag had proved that they were far, which alone passes the guard.
Their inputs arrive in the window's last milliseconds, and the way to the log there often takes longer than the grace of 8. The band beyond 300 ms lost 0.01%, so stamping further ahead would gain nothing. Only a longer grace would, at its full price in finality.

Judging a busy computer by the lower quartile of its waits, and not the median, would let those just beyond 250 ms prove it. But 27 near players in 600 then stamped ahead after joining in a rush.

**One input in three runs was stamped ahead** by a player 100 to 150 ms away, as a lag ended. They have 200 ms to see one frame that is under 250 ms old, which a stalled gate may not send. It was not traced.

## What a gate costs

`perf` on three gates of one thread with 800 players each, at 10 inputs a second, in hundredths of the gates' time:

| Kernel: sending | Delivery to the bot | Reading | Cipher | Transport | Packing | Searches | Other logic | Waking, libc | Backend | Indexer, coder |
|---|---|---|---|---|---|---|---|---|---|---|
| 20 | 10 | 8 | 5 | 12 | 9 | 4 | 8 | 7 | 12 | 5 |

The first four are fixed by 37 packets out and 44 in for each player and second, which the guards and browsers set. So the floor on sockets is 43%, or 2.6 of `ten-thousand.toml`'s 6.1 cores, and we are at 2.3 times that.
The aim of 4.6 needs all the rest cut by over two fifths, and only two of its functions are over 2%: the packer and the fetching of connections. **Nothing was gained.** The ways that are known drop acknowledgements, or make answers wait.
