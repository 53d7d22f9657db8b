# Work that was repeated

**Problem.** In a model of 250,000 players a director took 5 ms from its tally to the last gate, and its thread was 0.65 busy. It encoded the same announcement for every gate and node, and worked out the same assignment every 25 ms.

Each figure is the best of several runs of that code alone, on a busy computer.

| Change | | Before | After |
|---|---|---|---|
| The mesh keeps the bytes of a message that equals the one before | 27 lots, 107 listeners | 0.29 ms | 0.02 ms |
| | 167 lots, 508 listeners | 7.5 ms | 0.30 ms |
| The director skips `reassign` while a hash of its arguments is that of the last call which changed nothing | 27 lots, 400 nodes | 0.25 ms | 0.04 ms |
| | 167 lots, 400 nodes | 26 ms | 0.05 ms |

In that model the first alone took the 5.0 ms to 1.8, and the second alone the thread from 0.65 to 0.44.

**What is left.** The 0.30 ms are comparisons, against 0.015 for the one encoding. An outbox that knew of broadcasts would save them, but every part and test reads outboxes, and 508 writes to sockets take 2.8 ms anyway.
When any node's health changes, `reassign` still runs in full, on the thread that announces.
