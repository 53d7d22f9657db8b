# Finding each player's nearest

## The problem

At full house gates answer 2.4 million questions a second of the form "which 30 are nearest to this player in this tick?", and make
1.2 million frames of the answers. The aim was 3 µs a frame for all of a gate's logic, or under 4 cores in all.

## Exact, for each player, in each lane

Sharing one list among the players of a cell is the usual way. But to hold everyone's true 30 the list must be longer than 30, and
a packet has no room for that. Keeping a player's list for a few ticks fails in a mosh pit, and the final lane is ten ticks behind the
provisional one, so it needs a list of its own.

What does carry over from tick to tick is one number: how far away the 30th was. A search takes everyone within 6% more than
that, drops the few that are too many, and widens only if it found too few. So it is exact, and it looks at little that it does not keep.
Tests hold it to brute force in a pit, in a venue 20 km long, and with everyone circling one spot.

The picture that it searches is built by counting: rows, and in each row buckets that span only the ground that the row has bodies on.
A plain grid over a venue kilometres long would have huge cells or millions of them.

## What cost time

`cargo bench --bench fan_out -- 5000`: one gate with 5,000 of 40,000 players, with inputs, answers and taking in scenes, without the network.
The machine was loaded throughout (a load of 40 to 70 on 32 cores), so these are two alternated runs, each the best of eight half seconds.

| | µs a frame | |
|---|---|---|
| First version (96d2c60) | 3.98, 3.89 | |
| Players served from south to north; records built in registers (0835968) | 2.95, 3.00 | |
| No table by id (1c999a4) | 2.68, 2.64 | kept |

We expected the arithmetic of the search to be the cost. It was cache misses. The clue was that a gate whose players stood together
took 2.2 µs where one with random players took 3.6, so a gate now sorts its players by place once a second. After that, half of the time in choosing a
frame was on two instructions: looking up the player's own body in a hash table, once in each lane. A body is now looked for where it
was last seen, in memory that the search is about to read anyway. The table had also weeded out bodies that a handoff puts in two
scenes; two bit sets now do that.

## Gates by place, or at random

A gate asks only for the cells that its players need. With random players that is all of them. The same benchmark, on the same loaded machine:

| Players at the gate | At random: µs a frame | scenes in, MB/s | By place: µs a frame | scenes in, MB/s |
|---|---|---|---|---|
| 400 | 5.9 | 37 | 2.3 | 2.8 |
| 1,000 | 3.7 | 38 | 2.1 | 3.3 |
| 5,000 | 2.6 | 38 | 2.1 | 8.4 |

At random, scenes grow as gates times bodies: 40 gates take in 1.5 GB/s between them. That is what grows faster than the crowd, and
at 200,000 players it would be 25 times as much. With a few large gates the difference is a fifth of the logic.

The right-hand columns are a best case: players were dealt to the gate by place and stayed there. **Moving players between gates as they
walk is not built,** so its cost in handshakes is not measured. The protocol has the message for it (`Move`), which only draining and [relief](relieving-a-gate.md) use.

## Two flaws found by reading, each now a test

- A round of frames lasts 22 ms. If it starts late, the next tick's scenes come while it is under way, and its last players skipped a tick.
  A gate now keeps each lot's last two scenes, and a round keeps to its own tick.
- An understudy keeps ticks final when an owner dies, but only owners sent scenes, so that lot's players went without final state. A gate
  that has an announcement and lacks a scene now asks all of the lot's nodes for it after 10 ms.
