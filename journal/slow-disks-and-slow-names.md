# Slow disks and slow names

Two faults of one shape: once the work took longer than the gap between requests, a queue did only work that was no longer wanted.

## Checkpoints

Archives saved their oldest checkpoint first, and the director gave up its oldest first. With saves of 1.1 s, the kept checkpoint was 271 s old after five minutes.

| Option | |
|---|---|
| Archives save the newest first | Not built. Disks of unlike speeds finish different ones, and a majority must have the same. |
| One at a time, with patience that doubles | Not built. After an outage it would wait long for one whose bodies are gone, on sound disks too. |
| **The director holds its two oldest and two newest; archives save the oldest that it still asks for** | Chosen. All archives make the same choice, and sound disks are served as before. |

| Seconds to save, on the three archives | Worst age of the kept checkpoint, in seconds |
|---|---|
| 0.9 | 1 |
| 1.1 | 5 |
| 2 | 7 |
| 20 | 61 |
| 2.3, 7.1 and never | 23 |
| 3.1, 4.3 and 5.9 | 14 |

One is held for at most two minutes, so saves of over about a minute are still too slow. A checkpoint that is passed over does not reach the object store either.

## Names

One thread looked up each part's address, from a queue to which every failed dial added. With one name server of two dead, each look-up took 5 s, and the
queue filled with duplicates of three names. Parts with numeric addresses waited in it too, to be read from the file.

Merging duplicates would still leave a hundred hosts at 5 s each. An asynchronous resolver would pass over the machine's own `nsswitch.conf`. So each host name now has at most one
look-up under way, on a thread of its own; parts on one host share the answer; and the last answer holds until there is another.

On real processes, with one name server of two silent, a rolling restart of three sim nodes stopped finality at the second on 0b08bf4. Now it goes on throughout.
