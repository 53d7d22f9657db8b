# Pruning history, and parts that come back

**History could not be pruned.** Checkpoints hold bodies, but who owns which body, who is banned and the schedule are only in the orders, so `restore` read from the first tick. Putting all that in every checkpoint
would have made each larger for a thing that is done once a month. `prune` works it out once, and stores it as an opening, the file that a generation already begins with. Everything that reads history then needed
one line: such an opening goes on from the segment before it, and nothing lies behind it.

A live cluster may need the store to rebuild its kept checkpoint, and `prune` does not talk to it. But digests are logged only as checkpoints are kept, so the last digest in history is a tick that is safe to cut at.

An empty venue still wrote 51,840 files a day after this. [That was mended later](an-empty-venue.md).

**A replaced part that booted again took its name back,** since the newest link wins. Options:

| | Against |
|---|---|
| A counter in the file, raised at each replacement | Whoever replaces a machine in a hurry forgets it |
| Refuse whoever is not at the address in our file | A part with an older file refuses the replacement, and files differ behind NAT |
| **Refuse them only while we have a link to one who is** | A part whose file is out of date sides with the old one |

**A full pipe hung a replica.** Lines now go through a bounded queue to a thread, and are dropped and counted when it is full. The panic message goes the same way, or a part that had panicked would hang and not be restarted.
