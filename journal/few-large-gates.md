# Few, large gates

**The problem.** Every gate follows the whole crowd, and every frontend wakes 350 times a second however few players it has. One computer had a thread for 400 players on up to five gates, and `init` a gate for 1,600.

## Layouts

`ten-thousand.toml` cut to 26 s, `--nodes 16`, on 32 quiet cores (EPYC), all with one build: d20efa0a with batches on a beat. Each row is one run. Threads' times are of 6 s after the warm-up.

| Gates × threads | Gates' cores | A frontend | Backend, indexer and coder of a gate | Last player, p50 and p99, ms | Inputs sent |
|---|---|---|---|---|---|
| 5 × 4, the old default | 6.51 | 0.28 to 0.32 | 0.17 | 338, 347 | all |
| 5 × 4 | 6.19 | 0.27 to 0.31 | 0.15 | 337, 343 | all |
| **3 × 4** | 5.94 | 0.44 to 0.49 | 0.16 | 339, 349 | all |
| 5 × 2 | 5.86 | 0.51 to 0.57 | 0.15 | 341, 348 | all |
| 1 × 16, with no partners | 5.12 | 0.30 to 0.34 | 0.17 | 336, 343 | all |
| 3 × 3 | 5.36 | 0.52 to 0.58 | 0.15 | 342, 349 | 97% |
| 3 × 3 | 4.19 | 0.42 to 0.45 | 0.14 | 337, 347 | 76% |
| 2 × 4 | 3.65 | 0.41 to 0.45 | 0.15 | 336, 344 | 70% |
| 3 × 2, twice | 1.70, 1.55 | 0.21 to 0.25 | 0.09 | 325, 330 | 31%, 28% |

**The cheap rows are no gain.** With nine threads or fewer the doors closed during the rush, and those who were turned away never played. All but one of those runs still said `PASS`. The other, of 3 × 2, had three late ticks, which were not traced.
So compare the inputs sent before comparing cores.

**Chosen:** three gates, whose threads would have 1,250 players each if one gate died. That is 3 × 4 here, and gains 6% by itself, which is little more than the two runs of 5 × 4 differ by.
5 × 2 costs the same, with rounds a fifth longer. Two gates would leave nobody a partner after a failure.

**A wrong guess.** This was expected to be the largest gain. It is in a large crowd on many gates, where sim nodes also send to each. On one computer all five backends were only 0.8 of 6.3 cores.
The rest is frontends, at about 490 µs for a player and second and 0.04 of a core for a thread. No layout reaches 4.6 cores unless those get cheaper.

`init` reckons 600 players a thread and seven threads a gate, so a full house has 11 gates and not 26. That is by arithmetic, from 49 cores of 24 gates on shared machines. It has not been rehearsed.

## One gate of 16 threads

Its threads differ by 7% either way, as chance deals 625 QUIC connections to each. Its backend took 0.115 of a core, against 0.10 with two threads and a fifth of the players.
Dealing QUIC evenly would take a Retry, and so a round trip, or moving a connection between threads. Neither was built.

Shared WebSockets are few, so chance is not enough for them: by arithmetic, of 80 on 12 threads the fullest has about 11, against a mean of 6.7. They are now dealt in turn (`transport::dealer`).
That is by count, and a connection to a partner counts like any other. Its gain under load was not measured.
