# Bots that read on a thread of their own: built, and taken out

Commit 54b17bdf has the code. The [last section](#why-it-was-taken-out) says why it is not in use.

## The problem

P4 counts a tick as late if any bot reads it after 500 ms, and takes nothing off for the bot's own delay. One thread read the sockets, ran the script and drew the
crowd, so its long turns were charged to the venue. Counting late ticks by the kernel's receive stamp as well showed how much: one run on a starved computer had 517 late ticks, and 54 by the stamp.

## Options

| Option | |
|---|---|
| Judge by the receive stamp | It eases P4. The count is reported, and not judged |
| A thread that only takes raw packets off the UDP socket | Not built. Its time of reading would be the stamp by another name, with nothing decrypted, and it does nothing for WebSockets |
| A lock on the connections, shared by a reader and the script | Not built. Transport is two thirds of a bot's cost, so the lock would be held most of the time |
| A thread that owns the connections, and both reads and sends | Built |

The script hands packets over as they leave the emulated link. The sockets' thread reports each packet that it read or sent, in order and with its time, and all checks run on those reports.
Both wake by the clock, 0.3 ms apart, so neither pays to wake the other. A packet therefore leaves about 0.3 ms later than it did, and its input is timed from then.
A run is void if sending falls behind, by the same rule as for the script.

## Measurements

`ten-thousand.toml` cut to 2,000 players and 26 s, with refused joins tried again, `--nodes 4 --gates 3`, in the dev build. The computer's 32 cores were shared with compilers (0 to 19% idle), and bots and gates were set to ordinary priority.
Most runs were void or overloaded, and the two builds also differ by other changes to the server. So these show no more than that the cost is about the same. **Nothing was measured on a quiet computer.**
Each pair was run in turn, and reads before → after.

| Players to a connection | Stolen | Bots' cores | Over the gates' | Read delay p50, ms | p99 | Most |
|---|---|---|---|---|---|---|
| 1 | 5 → 4% | 2.69 → 2.48 | 1.03 → 1.06 | 1.4 → 1.0 | 10.7 → 11.0 | 46 → 44 |
| 1 | 5 → 10% | 2.42 → 2.26 | 1.13 → 1.09 | 1.4 → 1.3 | 13.0 → 12.5 | 34 → 28 |
| 1 | 56 → 50% | 2.15 → 2.19 | 1.31 → 1.22 | 16.8 → 10.5 | 277 → 76 | 528 → 177 |
| 50 | 34 → 19% | 1.08 → 1.02 | 0.69 → 0.72 | 2.9 → 1.6 | 92 → 18 | 235 → 134 |
| 50 | 6 → 1% | 0.92 → 1.01 | 0.64 → 0.65 | 2.0 → 1.7 | 12.9 → 7.4 | 43 → 15 |

With a connection each the tail is no better until the computer is starved. On shared connections, where the script is most of the work, it is. Side by side at a load of over 100,
1,400 such players read with a p99 of 15 to 24 ms, against 3,800 to 8,300 ms before. All six of those runs were void.

Where neither run was overloaded, the traffic matched: 430,184 and 430,349 inputs, 68 MB for a player-hour in both, and 724,000 and 729,000 TCP segments in all. With a connection each, an earlier version sent 3.68 and 3.75 million datagrams.

Two last pairs had the very same server, and 1,000 players with a connection each. The host stole less from the new bots both times, which flatters them.

| Verdicts | Stolen | Bots' cores | Read delay p50, ms | p99 | Datagrams, millions | Late ticks |
|---|---|---|---|---|---|---|
| pass → pass | 8 → 0% | 1.19 → 1.12 | 1.3 → 0.8 | 8.1 → 6.4 | 1.63 → 1.62 | 0 → 0 |
| void → fail | 19 → 7% | 1.16 → 1.16 | 2.3 → 0.9 | 22 → 11 | 1.59 → 1.64 | 9 → 5 |

**Not explained.** In all seven other pairs with a connection each, where the computer was overloaded, the new bots' runs had more late ticks: at worst 154 against 18. The servers differed.
It may also be that starved bots now keep up their script and send late, where the old ones fell behind it and so offered less load.

## What failed

- **500 players to a pair of threads,** to keep the number of threads as it was with 250 to one. It was cheaper (0.94 of the gates' cores, against 1.08), but read later: a p99 of 9.4 ms against 5.4, and of 373 against 88 when starved.
  250 to a pair cost 1.12. With 334 the sockets' thread has about the work that the one thread had.
- **Sending all that was due before reading again.** The script no longer slows down with the sockets, so on a starved computer the p99 of reading was worse than before: 310 to 1,450 ms, against 100 to 460 beside it.
  With at most 8 ms of sending in a turn it was 30 to 144, against 67 to 422. The price is that starved bots now send late, by up to 3.8 s in the third row above, which voids the run.
  That run also had 713 intents ended while their players were heard. Its server had [the lease](an-intent-is-a-lease.md), which such late packets probably could not renew. It was not traced.

## Why it was taken out

The whole of `ten-thousand.toml` ran three times on a computer of 32 cores whose host took about an eighth of its time, in turn with d39c311a. All six runs were void.
The old bots fell behind their script by 1.5, 3.1 and 3.2 s at worst. The new ones fell behind it by 8.6 and 22.5 s in two runs, and behind in sending by 1.0 s in the third.
In the first two only 95.9 and 94.0% of in-window inputs were accepted. The servers differed too, so that does not prove the bots at fault.
But no gain had been shown with a connection each, and an instrument must not be worse where the computer is short of time. Cheaper bots should come first.
