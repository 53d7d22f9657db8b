# What bots cost

On one computer the bots share 32 cores with the cluster, and a full house's must fit in about 10: 8 µs for each player in each tick.

All figures are CPU time on a 32-core computer with a load average of 43 to 68, at 30 inputs a second, 500 players to a WebSocket.
Runs apart in time differed by a third, so two versions were compared by having each play half of one crowd of 8,000, at the same time,
against the same cluster (`quayside bots --part 0 --of 2`, and `--part 1`). Each comparison was made once.

| Change | Before / after, µs a player-tick | |
|---|---|---|
| Compare final views in a small table for each thread, not in one shared table of atomics (c976abe, removed in abe31d1) | 10.3 / 10.6 | No gain. Kept, because it is simpler |
| Huge pages for the heap | 12.4 / 12.7 | No gain. Not kept |
| Prefetch each batch of players, and then what they point to (6f96450) | 13.1 / 10.3 | Kept |

(CPU seconds over a window of 8 s, divided by 960,000. The window ran a little over 8 s, so these are upper bounds.)

We had guessed 2 to 3 µs. The profile blamed one load in the shared table, so we took it for threads fighting over cache lines, and
then for page-table walks. Both guesses were wrong. A pointer chase showed the cause:

| Working set | 1 MB | 4 MB | 16 MB | 64 MB |
|---|---|---|---|---|
| ns a load | 6 | 59 | 291 | 398 |

Beyond a core's own 2 MB, this computer has in effect no cache when it is busy. A thread's 2,000 players do not fit that, so every player is
fetched anew for each thing that happens to it. Thirty misses in a row would account for all of the cost. Hence also: players lie in memory
in the order in which they act, a ledger entry is 32 bytes, and frames and answers reach a player's session in its own turn, when it is
in the cache anyway. After prefetching no function is over 9% of the profile.

At 10 inputs a second, 20,000 bots took 2.9 cores (4.9 µs a player-tick). Scaled up, a full house's take about 6 cores, and up to 12 at
its peak, which misses the aim. Neither has been measured on a quiet computer. With a WebTransport connection each, 4,000 took 2.4 cores.

## Falling behind feeds on itself

In the first large run a thread fell 600 ms behind. Its players then took their gates for dead and dialled others, which put it 4 s
behind, with 9,592 lost connections that the venue had nothing to do with. Now a thread that is more than 10 ms behind dials nobody.
In the next run it fell 700 ms behind, lost no connection, and caught up.
