# A move names its generation

## The problem

A machine notes in `moves.json` which parts have gone to spares, and those notes overrule its file. They must: a replica that forgot a move would let the old process back in.
But a switch, an `upgrade` and a `restore` put every disk where *their* file says. The notes outlived that, so a replica started empty on the spare, while its real disk lay unused.
The only defence was to forget the moves of parts that a file had dropped, which is one case of many.

## Options

| Option | Why not |
|---|---|
| Delete `moves.json` in a switch | An idle machine is off meanwhile, an older release's supervisor carries the switch out, and `restore` never touches the machines |
| Give the new post a longer `replaces` | A restore from an old file does not know how long the chain had grown |
| Compare with the stamp in the machine's folders | A gate's machine has no folder, and would refuse the real replicas |
| The generation's number, in the file and the notes | Two restores of one store both open generation 2, and a new world is generation 1 again |
| A random mark | It has no order. A spare's leftover folder and a new folder beside an older file then look alike, and a file from version control would erase sound notes |
| **An ordered mark: the time, or the last mark plus one** | Chosen |

## The rule

The file has an `epoch`, and so has every set of moves: on disk, in a hello, and at `/moves`. A later one replaces all of an earlier one, and an earlier one is ignored.
`init`, a switch, `upgrade` and `restore` raise it. The last two also put it in each replica's new folder, so machines that have only an older file still work, as they did.

A file takes a later epoch over from the replicas only if it has no move that they lack. Our first draft always did. That would have let a spare that slept through a restore relabel its old moves, and announce them.
Such a spare now does nothing but warn, and `repair` refuses such a file.

## What is left

A restore from an old backup has a file that is older than the last mark. So [the store notes the mark too](bugs/bug-a-restore-behind-the-last-switch.md). The order rests on a clock only if no segment has been stored since the last switch, or if one store is restored twice.
A machine with no replica needs its new bundle, as the manual has always said.

## Numbers

`config::search` plays 12 random steps for each seed. On af424dcd's logic, of 1,000 seeds:

| First failure | Seeds |
|---|---|
| A part is looked for elsewhere after `restore` | 425 |
| The same after `upgrade`, when a takeover had not been written down | 124 |
| The same after `change --players` | 16 |
| Players know fewer than two gates | 15 |
| One zone has all gates, or all sim nodes | 119 |

Now none of 5,000 fails. CI runs 150, among which each of these kinds failed. At first a takeover always took a whole machine, and no seed of 150 found the bug of `change --players`.
The search has the real `Config` and `Moves`, and its own model of who is told what. It runs no supervisor, no store and no `prune`.
