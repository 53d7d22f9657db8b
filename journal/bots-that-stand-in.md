# Bots that stand in for each other

## The problem

A full house on 38 shared machines was void: the bots fell behind their script by 89 ms at p99, with a quarter of the cores idle. And 192 ticks were late only because a bot read them late.
Such a host takes one virtual core away at a time, for 5 to 120 ms, and whichever thread is on it stops. P4 takes nothing off for that.

## Options

| Option | Covers | |
|---|---|---|
| [A thread for the sockets](bots-read-on-their-own-thread.md), beside each script's | A long or stopped script | Built before, and taken out. The sockets' thread is stopped as often as the one thread was, and the script still falls behind. It doubles the wakes, and every packet changes core |
| A thread that only takes raw packets off the socket | Nearly everything | Refused again. It is the kernel's stamp by another name |
| **Any thread takes an overdue group's turn, or reads its sockets if the turn has begun** | A thread that is stopped asleep, for script and reading. One that is stopped in the script, for reading | Built |
| That with several small groups to a thread | A quarter as many players are caught in a turn | Not built. The worst tick is no better, and each group has shared connections of its own to every gate |

A group's script and its sockets are behind two locks. Its own thread takes both in turn, and never waits for the first. What is read goes into a queue with the time at which it was read and deciphered, whoever read it.
So nothing changes core or costs a wake until a group has missed three turns. This is reading on a thread that runs no script, but only when that is needed.

## Measurements

2,000 players with a connection each, on three threads. One thread at a time, drawn at random, was stopped by `ptrace` for 5 to 120 ms, 81 times in 10 s: a sixth of each one's time. One run each, in turn, with the same stops.

| ms | No stops | Stops, before | Stops, standing in |
|---|---|---|---|
| Read delay, p99 | 5 | 96 | 66 |
| Acknowledgement, p99 | 41 | 114 | 74 |
| To the last player, worst | 337 | 461 | 420 |
| Behind the script, p99 | | 114 | 90 |
| Verdict | pass | void | void |

Without stops it costs nothing that shows: 480 µs for a player-second, against 465 and 550.

**It helps, and it is no cure.** A thread is in a turn for two fifths of its time, and over half of that is in the sockets, where nobody can stand in. `ptrace` also stops a thread wherever it is, whereas a host may more often keep a
sleeping core from waking. On shared connections the sockets are a far smaller part. That was not measured.

A later full house, on worse machines, was void too. Its bots fell behind by up to 45 s where a host took half of the time. All of their threads were full, and standing in cannot help with that.
