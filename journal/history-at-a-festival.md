# History at a festival

**Problem.** With 250,000 players who each make 30 inputs a second, a segment of 2 s has 15 million inputs. A model said that the archive would need all of its time, and `restore` 6 GB for one minute of them.

`examples/large_history.rs` in `server` writes such a history with no cluster. These are single runs on a computer that was busy with builds, so they are on the slow side.

| | Before | Change | After |
|---|---|---|---|
| Sorting a segment's inputs | 0.48 to 0.55 s | Deal them into buckets by body, as ids are dense | 0.19 to 0.28 |
| The rest of packing it | over 1 s | Walk a sorted list of each body's last input, in place of a hash table. The bytes are the same | 0.59 to 0.75 |
| `restore` of 80 s: memory | 9.9 GB | Read the last minute again, a segment at a time | 4.1 |
| Its time | 317 s | That alone | 303 |
| | | Note answers body by body. Each input had cost three searches of a tree | 70 |

So the archive has just over half of its time to spare. Packing segments by shard on several threads would change the format, and was not needed.

`restore`'s memory does not grow with the length of history. What is left is the answers that it owes, at 2 bytes an input, their encoded copy, and up to 10 s of inputs since the last checkpoint.

`replay` already stepped the stretches between checkpoints side by side. On 32 cores, beside a test suite, 320 s of this show replayed at 6.0 times real time, in 14 GB. A history of 80 s can use only 8 cores.

**Not done.** An archive that is far behind still takes 16 segments at once, which is 2.9 GB at this size. A verifier, the feed and the broadcast step the whole crowd on one thread, and fall behind above about 100,000.
