# A disk that rots

A replica with a corrupt log must set it aside and catch up. The first test flipped one bit, in an entry, and passed. That
showed only that the checksums work. The bytes that matter are those under no checksum.

| Found by | Damage | What happened |
|---|---|---|
| Real processes, every 997th byte flipped | The newest file's mark | `raft-engine` emptied the file. Safe, as every start is suspect, but nobody was told. |
| Fuzzing, in its first half minute | The alignment in a file's header | It asked for 218 TB and aborted, as it would at every start. |
| Fuzzing, after about 2,700 inputs | A batch's compression flag | An error of another kind than corruption, so the replica refused to start. |
| Reading | An entry, while the replica runs | The failed read was taken for an empty one, so whoever needed it would ask for ever. |

**A wrong guess.** The huge allocation looked like a batch's length, and I wrote a walk over every batch's header to
bound it. The fuzzer ran out of memory again within 1,500 inputs. The engine does check lengths; it was the alignment. The walk
went, and only the file's header is vetted.

**Not every unreadable log is corrupt.** An entry that passes its checksum and cannot be decoded was written by another
version. It used to be a panic. Calling it corruption would be worse: after a bad upgrade every replica would set its log
aside at once. It is now a refusal to start.

**What is still silent.** Damage to a batch's framing in the newest file cannot be told from a torn write. The engine's strict
mode would refuse torn writes too, which every power cut may leave. ([Later](a-full-disk.md) this was narrowed to the last write.)

The target for whole files opens the engine for each input, which starts two threads and makes files. It first did about 1,000 a second, and we thought that
it needed a file system in memory. Held to one core, with its folder in `/dev/shm`, the same target does 3,900. Four of those ran 10 million inputs in 11 minutes, and found nothing more.
