# A frontend's logic

## The problem

With the vector packer and prefetching of [cheaper frames](cheaper-frames.md), the gate's own logic still took about 210 µs for each player and second, of a frontend's 760. The aim was 70.
**It is now about 140, which is twice that.**

Costs here are µs of CPU for each player and second. The computer was an EPYC with AVX-512 whose other cores were building all the while, and the builds had no LTO. Runs of one build differ by up to a third.

## How it was measured

- **Real gates.** `ten-thousand.toml` cut to 2,000 players, with a connection each, on two gates of one thread. `perf` sampled the frontends for 6 s. The logic is the symbols of `gate`, `wire` and `cluster`, which leaves out `memmove` and `malloc`. One run for each build.
- **`cargo bench -p quayside-gate --bench fan_out -- 2000`,** which now gives each player a connection. It has no kernel to empty its caches and no partners, and so shows less than real gates do.

| Bench: frames + inputs | ec44b503 | 91a98ad1: memory | 43464648: all |
|---|---|---|---|
| 2,000 players among 10,000 | 121, 117, 117 | 89, 102, 90 | 90, 74, 84 |
| 2,000 among 40,000 | 105, 122, 149 | 119, 100, 93 | 102, 87, 89 |
| 400 among 40,000 | 207, 198, 230 | | 155, 153, 125 |

| Real gates, by the symbols that each change touches | aef19b67 | 91a98ad1 | 3837e607 | Floor, est. |
|---|---|---|---|---|
| Finding the player for a packet: **a turn's packets are looked up together** | 15.5 | 7.9 | 8.7 | 1 |
| The round's loop and its prefetching: **indexes are streamed, and partners' rows are not read** | 31 | 7.7 | 8.1 | 2 |
| The fine layer: **cut in one pass by a table, and copied in blocks** | 19.5 | 8.6 | 9.8 | 2 |
| Opening a packet: **a direct table, and the next buffer asked for** | 7.1 | 3.0 | 4.0 | 1 |
| Hearing answers: **their players are looked up together** | 5.2 | 4.1 | 3.1 | 0.5 |
| Finding lone answers: **one pass** | 3.4 | 4.5 | 1.1 | 0.3 |
| Packing: [by columns](the-bytes-of-a-frame.md) | 39 | 33 | 35 | 4 |
| Searches for neighbours, unchanged | 24 | 22 | about 22 | 6 |
| **All of the logic** | **212** | **141** | **147** | **25** |

The first run was on a busier computer: rows that nothing touched fell by a tenth. The kernel's part fell too, from 350 to 265, with changes to the transport.
43464648 removes three more waits that the last profile showed, of 2 to 3 µs each. With that, and one token bucket for each player (f50e99b7), real gates gave 136.

## Tables

One record of 1,152 bytes held all that any part knew of a player, and tied 22 files into a circle of imports. Sessions, ingress and egress now have a table each, by slot, and what is seldom used has a fourth.
They are in `players`, which knows none of those parts. A `Player` is only the addresses of one slot's rows.

Each part could have owned its table outright. But a frame carries answers, and a hello changes what egress keeps, so nearly every function would have been handed all three. A partner's player has the same rows as any other, of which only the
session's and the inputs' are read until it steps in. This was not timed by itself.

## Memory, not arithmetic

- A packet needed a hash table's control word, its entry and the player's row, one after another, and the kernel had emptied the cache since the last. Looking up 48 packets before handling any lets those reads overlap.
- Asking memory for one player's part of an index meant working out their search twice more, and cost as much as the search. Players are served from south to north, so each index is now asked for in order, at most 96 bodies for each player.
  We expected that to lose where a thread's players are few and far apart, and the third row of the bench says that it does not. Players who share connections are served connection by connection, which was not timed.
- Cutting the fine layer by a table had once been put aside as noise. In a small crowd every disc is the widest, with 33 rows and next to no bytes, and it was a tenth of the logic.

## Final ticks and stalls

A final tick waited for the next provisional view, which one late lot holds until 50 ms into its tick. One of 422 ms now gets a round of its own. With announcements at 395 ms and a late lot in one tick of five, the test's oldest leaves
before 425 ms, where by arithmetic it left at 448. It costs a packet for each player, and only then.

At a full house on shared machines, frontends that were under half busy thinned their frames. A round was timed by the wall, and hosts took a core away for 5 to 120 ms. A round's longest turn now counts at the pace of its others.
A thread that really lacks time is slow in every turn, and a round of one turn counts in full. Two stalls in one round still count as one. No full house had been played with this when it was written.

## What failed, or was not built

- **Packing by columns saved no time.** We reckoned 830 instructions for a list, against 2,000. Putting records in order took three times what we had allowed, and a list of two views costs half as much as one of thirty.
  Its first version read each column's last byte back from memory, which chained the columns together. The second was turned by the compiler into a store of 63 bytes, in pieces.
- **Seeding the final search from the provisional one.** They are ten ticks apart, and each lane already starts from its own last reach. The time is in storing candidates and reading them back, which a seed does not save.
- **Sharing a search among a cell's players.** A thread has one body in 20 to 100, so hardly any two share a cell.
- **Slots in the relay.** Its table holds only what is unanswered, which is small, and must also serve sessions that have no row. It now shrinks after a stall, and counts shares only from 504 inputs on.
- **Lone answers** are 2.7 packets a player-second, or about 20 µs with the kernel. They could only ride with a frame by waiting longer, and the guard has no room for that.

What is left is flat: packing 35, searches 22, and some thirty functions of 1 to 8. Ranking by 16-bit keys would save an estimated 5% of packing. Halving the rest needs less to be packed, as against [frames that the player has confirmed](the-bytes-of-a-frame.md).
