# A backend that only passes things on

**The problem.** One thread of a gate heard announcements, relayed inputs and sent heartbeats. It also decoded, indexed and coded the whole crowd: 4 ms a tick at 40,000, and 15 at 100,000.
At a full house on shared machines it was 45% busy, and the last gate heard of a tick 20 ms after its announcement. Every frontend was handed every answer, and a batch left for each shard 265 times a second.

## Threads

The backend now hands each scene on unread. An *indexer* decodes and indexes, and gives its views straight to the frontends. A *coder* makes the whole crowd's pieces and the grid.
`tests::threads` holds the indexer for 300 ms and the coder for 900, in virtual time, and shows what does not wait. It also shows that the backend allocates the same bytes for 200 bodies as for 20,000.

| Path | Hand-overs before | Now |
|---|---|---|
| An input, from the socket to the shard | 1 | 1 |
| An announcement, until the gate has heard it | 0, behind the crowd | 0 |
| A scene or an announcement, until frontends have the view | 1 | 2 |

| Option, none of them built | Why not |
|---|---|
| The indexer reads the sim nodes' sockets itself | It saves a hand-over and a third of the backend's wakes. But either end may dial, so links would have to move between two meshes. It is the next thing to try: the backend still decrypts each scene, at under a byte a body |
| A thread for each lane | A provisional view could start a round just before the final one was ready, which would then wait a whole tick. One thread has time up to about 250,000 |
| Frontends write to the shards | Messages would grow with threads. With one socket under a lock, a stalled thread would stall all |
| A frontend sets the backend's timer, to save a wake | The timer would then be on that frontend's core, and stall with it |

**By itself** it saves no CPU, and was not meant to. With 2,000 players and 2 gates of 2 threads on six cores of a busy computer, one run each:

| | Backend, cores and wakes a second | Indexer | Coder |
|---|---|---|---|
| Before | 0.161, 1,370 | | |
| With these threads, and answers routed | 0.123, 1,310 | 0.033 | 0.006 |
| With the beat too, 3 gates of 1 thread, and fewer lots and answers from the other parts | 0.065, 660 | 0.024 | 0.005 |

On a quiet computer with 10,000 bodies they take 0.10, 0.05 and 0.007. The backend's share hardly depends on the crowd or on the threads: see [the layouts](few-large-gates.md).

**Cost.** A gate whose indexer alone has stalled still tells its partners that it hears ticks. So they cover at 430 ms, as for a stalled frontend, and not 25 ms after the announcement.

## Answers

The backend notes which threads have sent for each body in the last 3 to 6 s, and deals each message of answers by that. The others get an empty share, with the time at which it came, which shows that the leader is alive and wakes nobody.
A thread's number in each input would need no table, but costs bytes and a change to the log. Its gain was not measured by itself: with 16 threads it saves 15 look-ups for each answer.

## Batches

A shard logs four entries a tick, so a batch every 4 ms was twice what helps. Batches now leave 2.5 ms before each entry, and busy frontends look for packets 1.5 ms before that. Inputs of a closing window leave 1.3 ms before it closes and 0.7 after, as they did.
The backend knows when the next batch is due, so a frontend wakes it only for what cannot wait until then. A quiet gate still sends at once.

With 10,000 players and two shards, 2 gates sent 571 batches a second, which is 143 for each gate and shard. Before, it was 220 with 2,000 players and 265 at a full house.
If the way to the log takes over 2.5 ms, each batch just misses its entry, which by arithmetic costs answers up to 3 ms more than before. On one computer they take what they did: 24 ms, and 42 at p99.

Two tests of the whole crowd failed when batches moved, as they had passed by luck. See [bug 85](bugs/bug-85-the-worst-frame.md).

## The roofline, and what is left

A backend must wake about 150 times a second for batches, 120 for each shard's answers, 60 for each lot's scenes and 200 for the rest. At 15 µs for a wake with a read and a write, that is 0.015 of a core. It takes 0.10, or 90 µs a wake.
The profile is flat: TCP on loopback, `malloc` at a tenth, and cold caches.

Not done:

- **`Heard`** is still one message for each thread and replica. It is 7,000 of a full house's 267,000 messages a second, and the shards judge each thread's reports apart.
- **Memory.** A gate keeps 256 indexed ticks at about 50 bytes a body, or 0.5 GB at a full house. The scenes themselves would be a third of that, but an old tick would then be indexed for whoever asks.
- **Decoding, indexing and coding** cost what they did.
