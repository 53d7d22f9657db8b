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

## Making room for a full house

On a quiet computer the figure above turned out to be about 12 µs, or 14 cores for a full house. The profile was flat: nothing
was over 8%, so there was no one thing to mend. We first tried the settings, with 14,000 players on 18 cores of a busy computer, one run each, all with another allocator (mimalloc):

| A thread wakes every | Players a thread | Huge pages | Bots' cores | Gates' cores |
|---|---|---|---|---|
| 1 ms | 1,000 | no | 5.99 | 4.16 |
| 1 ms | 1,000 | yes | 5.55 | 4.04 |
| 4 ms | 1,000 | yes | 4.95 | 4.15 |
| 2 ms | 2,000 | yes | 3.75 | 3.56 |

The last row flatters: the gates, which had not changed, show that the computer was a tenth quicker then. It was taken, and these
went in with it or soon after. They were not measured one by one.

- **A timetable.** A shared connection used to be written to in every millisecond: with 50 players to each, up to 800,000 writes a second.
  Now it leaves every 14 ms (6 with 300 players or more, or with less jitter), and a packet takes the departure nearest to the delay that it drew,
  *within its link's own range*. So the range and the mean of each delay are the scenario's. What is lost is that players on one connection arrive together.
  The first periods were 8 and 4 ms. They divide the time between pings, so every ping of a player's waited equally long, and its path seemed up to 4 ms longer.
  Three runs of six then had near players stamping ahead (6, 29 and 85 inputs), and none of the next six. A later run with 50 players to a connection, whose bots fell behind, had 88.
- **Fewer repeats.** The client put each unanswered input in every packet, about six times at 30 a second, and each copy got an answer. It now repeats
  one whenever its age has doubled, three or four times. This is the client library's doing, so gates are spared them too.
- **Final views** are compared in a table indexed by body, and merged once by the last thread. Every view of every player is still compared.
  Our first version had no branch and two stores for each view, and was 8% of the profile; a single load with a branch is 7 to 10%. We had expected 2%, and do not know why it is not.
- **The wheel** that holds packets kept a buffer for each of its 1,024 slots, and so walked through ten times the memory that was in use.
- **Asking memory ahead** is now done a few players in front, and not for a whole batch first, and only for the fields that will be read.
- **Huge pages.** The row above that found no gain from them measured nothing: glibc gives them only to the first thread, unless `top_pad` makes each
  heap start at its full size. A test program's second thread had 0 of 100 MB in huge pages without it, and 98 with it.

At the peak of a full house on the quiet computer the bots now take 6.2 to 6.5 cores with 200 players to a connection, which is **5.3 µs** a player-tick, and 7.7 with 50.
A sixth of that is the kernel.

Under 15% of stolen time they first collapsed again, to 20 and 31 s behind and 10 and 15 GB, in two ways. A thread that was behind had its connections at
different ticks, and kept only four open, so 22% of its time went on closing and reopening them. And answers waited in the wheel with the script, so players repeated all their inputs.
Ticks now stay open while they are in use, and links keep real time even when the script cannot. That is no cure for a computer that
stays too slow: a later full house, with 5% stolen, still ended 36 s behind, though in 3.8 GB.
