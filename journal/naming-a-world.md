# Naming a world

Why a world has a lineage, a store has claims, and `restore` and `upgrade` open generations. [docs/worlds.md](../docs/worlds.md) says how they work.

This page was written afterwards, from the code and its history (f05b2ff, 25b252e and 84ec96d). Those record no rival design that was built, and no measurement. So it gives
the reason for each piece, and not a comparison.

## The problem

In 0b08bf4 nothing named a world: no folder, no hello between parts, and no stored file. Playing an operator's mistakes against it showed what that cost.

| The mistake | What happened |
|---|---|
| Obeying the message about new rules | Two worlds were mixed, with 19,848 breaches of P2, while `status` and `replay` exited 0. |
| Putting back one folder of an earlier world | The other world's ticks became final. Emptying the folder again did not help. |
| Trying out a backup | It wrote into production's store, which then replayed cleanly with the copy's history. |
| A store that vanished, or was rolled back | History had a hole, and nothing said so. |

## Each piece answers what the one before it cannot

1. **A random id for the world,** in every folder, hello and stored file, refuses another world. But a copy has the same id.
2. **A chain of starts** tells a copy from the original. A replica's disk that is merely old must be caught up (P10), and a copy that has gone its own way must be refused, and a log's length
   does not tell them apart. But a copy cannot go on without starting a control replica. So each start draws a random id, which is logged when that replica leads. An old disk has the beginning of the
   live chain, and a copy has a start that the live chain lacks. The last 32 are kept, so a lineage has a fixed size, and fits in every hello.
3. **A cluster id** is for a copy that never meets the original, and only shares its store. Each folder's stamp records where it was written. When a majority of the control
   replicas start from folders that are somewhere else, they draw a new cluster id. It also decides between two chains that are over 32 starts apart.
4. **A claim** in the store names the one cluster that may add to it. Claims are numbered files, and the last holds, so they need only what history needs already: creating a file that is not there.
   Folders that were moved look just like folders that were copied, so an operator has to say which it is, with `quayside claim`.
5. **A hash of the segment before** in each segment, and of the last one in the log, is for a copy that cannot know that it is one, such as a snapshot of whole machines. It also shows a hole or a rollback.

The check sits in `server::membership`, under every part, so no part's logic ever hears from another world. A part ends only if it is at odds with a *majority* of the control replicas, or with what they have logged, so
one wrong folder cannot stop the right ones.

## Generations

Restoring after lost disks, moving to new rules and changing the number of shards all need the same thing: a live world, opened from a checkpoint and the history before it. So they are
one operation, and differ only in where they find the old world's end: in the store, or on its stopped disks. The generation's number is in the lineage, so a disk from before is refused like any stranger's.

Each stored file says which rules and which build wrote it. So old rules need not stay in the program: `replay` names the build that replays an older stretch.

## What failed

[An attack on this code](an-attack-on-our-own-mending.md) found, among other things, that after about one upgrade in five the archives refused their store for good, that one rotten claim stopped
`restore`, and that `quayside claim` could append to another world's history. [A later one](an-attack-on-the-venue.md) found what `restore` forgot. Those are mended.

Two gaps remain. A folder that `restore` or `upgrade` has just prepared has no location yet, so a copy of it that runs first can claim a shared store. And an old file that rots is found only by `replay` or `restore`.
