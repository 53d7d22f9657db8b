# A gate's last core

## The problem

On a quiet computer `ten-thousand.toml --nodes 16` took 8.5 server cores, and had to take 7.5. Its three gates took 5.96: 600 µs for a player-second, against about 260 for the kernel and the cipher.
[By function the profile was flat](the-last-player.md). By instruction it was not: the transport waited for memory that it had asked for three packets before.

## How it was measured

`ten-thousand.toml` cut to 2,000 players, on two gates of one thread, on a busy virtual EPYC with no LTO. The two gates of **one** rehearsal ran the old build and the new. `perf record -g` sampled both for 6 s,
and samples were sorted by their stacks. That computer has no counters of instructions or cache misses. The kernel and the logic, which did not change, are the control.

| Samples of a frontend | Before | After |
|---|---|---|
| Kernel: route, buffer and sending | 1,835 | 1,813 |
| Kernel: delivery to the bot | 985 | 930 |
| Kernel: reading | 699 | 705 |
| Kernel: waking, and the rest | 202 | 206 |
| **Cipher** | **585** | **207** |
| **Transport** | **1,445** | **700** |
| Packing | 760 | 742 |
| Searches | 308 | 295 |
| Other logic, and libc | 1,304 | 1,279 |
| All | 8,150 | 6,901 |

The control fell by 2%, so this frontend took 14% less. That run held every guard. Two more, one with the gates' builds swapped, were void on a busier computer: a fifth or more of the players never played, and ticks were late.
Against their controls they gave 11% and 9%. So **a frontend takes 9 to 14% less,** and sends the same packets.

Frontends are nine tenths of those three gates, so by arithmetic that is 0.5 to 0.75 of a core. **It misses the whole core that was needed,** and has not been timed on a quiet computer.
One more wait, of 1%, was removed after these runs: the list of packets in flight was looked at before its line had come.

## The change

Half or more of the cipher's time was waiting for its keys. A packet needed four allocations, each on a page of its own: the connection, one direction's keys, the window's gauges, and the list of packets in flight.
All were prefetched, and yet the first load of each still held most of its function's samples.

- Keys, gauges and the newest six packets in flight are now inside the connection, and connections lie side by side in their table, at 2,720 bytes each.
- The slots of 32 connections are read together, which has the processor find their pages together. Their lines are asked for two packets ahead, less the other direction's keys.
- They are asked into the nearest cache, and not the second.

**These three were not timed apart.** We infer that a prefetch is dropped, or comes late, when its page is not in the TLB, which in a virtual machine takes two sets of tables to mend.

It costs a stranger about 2 KB more. The table keeps the size of its fullest moment, and is copied when it doubles: 5.6 MB at 2,048 connections.

## What the packets are

For a player-second, at 10 inputs a second. Those with a message were counted in a frontend, and the totals by the bots. The last row is the difference.

| Down | | Up | |
|---|---|---|---|
| Frames | 30.0 | Inputs, repeats and the partner's copies | 15.8 |
| Lone answers | 1.9 | Pings, and other messages | 1.6 |
| Lone pongs, on both connections | 1.6 | | |
| Bare acknowledgements | 3.0 | Bare acknowledgements, as a browser sends them | 26.2 |

A packet down in each second is about 1.1% of a gate.

## What was not built

| Idea | By the profile | Why not |
|---|---|---|
| Lone answers ride with a frame | 2% | They would wait |
| Pongs ride with a frame | 1%, as a partner has no frames | They would wait, and the player's clock with them |
| A partner holds acknowledgements for longer | 3% | [It delays a lost CONNECT](the-cost-of-sockets.md) |
| A connected socket for each player, to keep its route | 3% | A system call and a file for each player |
| Fewer wakes. A frontend has 360 a second | 1% for all of them, without their cold caches | Half are looks, which an input's window sets |
| Nine threads in place of twelve | [Perhaps 7%](few-large-gates.md) | Rounds are a third longer, and doors close in a rush |
| GSO down, or GRO up | Large | Only bots share an address, so no real player would gain |
| Our own AES-GCM, with small keys | We guessed 6% | The guess was wrong: with its keys at hand, all of the cipher is 3% |
| Direct tables for ids, seats and unanswered inputs | Under 1% each | Left to do |

## The roofline

The kernel and the cipher are now 56% of a frontend, so it is at 1.8 times its floor on sockets. The floor is lower than we had thought, as it had counted the wait for keys.

## On the quiet computer

In turn with bbb0cd13, `ten-thousand.toml` took 10.8, 8.7 and 9.5 cores in all, against 9.8, 9.1 and 10.2. The host was not quiet, and the bots' cost moved with the servers': 1.54 to 1.57 server cores for each of theirs, against 1.51 to 1.57.
Bots use the same transport, so they may have gained too. The gain is therefore not shown on a whole show.
