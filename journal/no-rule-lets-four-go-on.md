# No rule lets four go on

**Problem.** [Rule 13](four-of-five-go-on.md) let four replicas of five go on 10 s after a power cut that the fifth had not come back from. It counted the absent one as one of the two old disks that five survive, and P10 had been reworded to match.
An independent test rolled two disks back by 5 s, and booted a third machine late. The four went on without a confirmed ban and 16 accepted inputs ([the bug](bugs/bug-n3-four-go-on-without-inputs.md)). The release before had waited, and lost nothing.

We wanted a rule that keeps P10 as it was, and still goes on with nobody there.

## There is none

Take two stories. In both, replica 0 does not boot.

1. The power fails at time T. No disk is old.
2. At T replicas 3 and 4 stall. Replicas 0, 1 and 2 commit an entry, and answer for it. The power fails, and the disks of 1 and 2 are put back as they were at T.

Replicas 1 to 4 have the same disks and hear the same in both. So a rule that goes on in the first story goes on in the second, without the entry.
`four_replicas_cannot_tell_two_disks_that_have_gone_back_from_a_plain_power_cut` plays both in the model, and compares all that the four know.

## Options

| | |
|---|---|
| Marks, which were meant to show the gap | The groups share the five machines, so the marks were on the same three. An archive or the store helps only if it is elsewhere, up to date and reachable, and a reply waits for neither |
| Commit on four of five | Then five do not survive two machines |
| Commit on four, and on three only after noting that on disk | The note is on those three disks, and goes back with two of them |
| Ask gates and players what they were answered | After a power cut gates know nothing, and players may be gone |
| Record a long absence on the four disks, as rule 10 does for three | It would help only if the machine had died 10 s before the power cut, so not in story 1. Not built: rule 10 took three fixes, and five replicas have too many states to search |
| **Wait, unless the operator has ruled story 2 out** | Built: `disks_never_roll_back = true`. An emptied disk shows that it is empty, so those are still survived |

The setting is checked inside `Recovery`, so the model runs it.

## What was checked

| Bounds | Distinct states | Found |
|---|---|---|
| Default. Two of an entry's three holders crash, are wiped or are rewound, two more restart, and the third holder is away for any time | 8,833 | Safe |
| The same with the setting, although disks are rewound. This is the bug | 3,138 | An entry is lost |
| With the setting, and disks that only crash or are wiped | 13,294 | Safe |
| Default. Two rewound, and any write may be lost | 6,665 | Safe |
| With the setting. Two restarts beside a leader that is given up, and any write may be lost | 160,045 | Safe |

The last row is the search that had been deleted, with two restarts in place of four. It takes 8 s, and runs with every test.

## What it costs

By default, five replicas wait for an operator or for the missing machine where they had gone on after 10 s:

- after a power cut that one machine does not come back from, or that falls in the middle of a move;
- if two restart while a third is down.

`status` prints the `repair` command that ends the wait. One restart beside one absence, and two absences with no restart, need nobody, as before.
