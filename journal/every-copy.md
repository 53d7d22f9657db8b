# Every copy

## The problem

With a copy of the history on each of three machines, an independent test made `restore` exit 0 without a stored ban in two ways, and give ruinous advice in a third.

| It was given | It |
|---|---|
| One copy, whose archive had been down | Warned, and went on |
| That, and an older backup of another machine's copy | Counted two of three, and called the history whole |
| The real store, and a trial's that had parted from it while the venue was empty | Read them as one, found a break, and advised an `--accept-loss` that gave up the real calls |

The first two have one cause. The log drops a tick once two copies have it, so any two have every such tick *at that moment*. `restore` took that for a property of any two folders.

## What cannot be known

Take a machine that is cut off at tick 300. In one run the other two die just then, and in another they store an hour more. Its disk has the same bytes in both, and so has a backup of it from that moment.
No note, heartbeat or mark of a clean stop changes that: the others may have started again without it. So one copy never shows that it is complete.

Nor do two. A backup of copy 1 from tick 600, with copy 0 that ends at 300, has the bytes of a cluster that lost machine 0 at 300 and the rest at 600. An inode could tell a backup from its original, but copies are brought to one machine by copying them.

With all three, a tick that two had stored is read unless both of those are given as old backups and the third lacks it too. That is a store which has been rolled back as a whole, and [nothing can tell](bugs/bug-q7-a-short-list-of-calls.md#why-a-bare-store-cannot-tell).

## Options

These were weighed by reading. Only the last was built.

| Option | Against |
|---|---|
| Warn, as before | A script reads the exit code. Once players have joined, the ban is lost for good |
| Two copies, if their ends are within an upload of each other | An idle venue stores nothing for an hour, so last night's backup ends just where a copy does whose machine died at dawn |
| One copy, if its note is only seconds old | Nobody restores within seconds, and it trusts two clocks |
| `--take-over` counts as consent | It says that the cluster is gone, and nothing of its disks. It is also the restore that is hardest to take back |
| Archives refuse the opening if their own copy goes further | It helps only on the same machines, and after the store has been changed |
| **Every copy, or `--accept-loss`** | The usual disaster leaves one machine, so the first run usually refuses, and the released manual's command needs one more option |

A refusal that always comes teaches people to pass the option unread. So it must at least say what to fetch. Archives tell each other where their copies are, in the offers that they already send, and each writes that into its note of the end.
The refusal names the archive, the host and the folder of each copy that it lacks. If all of those folders are on the computer that restores, as in a trial cluster or with mounted disks, it reads them, and asks nothing.
It does not read just some of them: a drill from a backup would then pass on the strength of the live copy beside it, and still have to ask.

At first whatever lay in those folders was read, if it had not parted from the named copy. An independent test put the lost cluster's copies aside, and ran a trial in the same folders, restored from the copy that was behind.
The next restore from that copy found the trial's, and called the history whole, with the trial's ban and without the real one. A folder that is not named now counts only if its claim is that of a named copy, or of an earlier generation.
So a copy that has missed an upgrade no longer finds the others, and they must be named.

At first an archive told only its own place. One with a new disk then fetched its last file from the first that it heard, and noted no place for the other, which a test caught in one run of two. Each now passes on all that it knows, and keeps that over a restart.

At first each copy stood for one archive. But `up` can run a cluster for several hosts on one computer, with all three archives in one folder, and a test of that was refused.
Equal paths say nothing, as every machine has the same. So each archive also tells the kernel's boot and the folder's device and inode, and a copy stands for all whose are equal.

A copy with no note counts for nothing once any other has one. Earlier releases wrote none, so their copies are counted as they are named, against the `cluster.toml` beside one, or else in the new folder.

## A restored folder that has never run

`restore` notes in the store that it makes for several hosts that three copies are to come, and that this is nobody's. Otherwise the folder that stayed on the operator's computer would pass for the whole history after a year's run on the machines.
That also refused the audit's `generations-in-a-row`, which restores twice with no start between.

| Option | Against |
|---|---|
| Whole, if the archives' folders beside it have never run | They have not if they were carried by `scp` either. The bytes are the same |
| That, for loopback hosts only | The tutorial and the tests give each loopback host a folder of its own, by copying |
| **That, only if the lost cluster's archives all wrote to one folder, and this is still the folder that `restore` made** | Built |

Such a cluster is one on a single computer in all but its addresses, and is now trusted just as far as one of those: whoever copies its folder and runs only the copy has left an old backup behind.
The first condition is passed on in the note, from restore to restore. The rest is looked at when the store is read, by the notes of its whereabouts, so a `history/` that has been copied or carried is nobody's again.
For real machines the refusal stays, and says that nothing is lost if the world has never been started.

## Copies that part while nothing is stored

Two copies were compared at the last segment that both have. An empty venue stores nothing, so two courses can part there and never use one name.
But each segment says which file it follows, and that the ticks between were idle. So wherever one copy's segment comes next after the other's file, that must be the very file that it names. It costs two reads for each such place.

A trial that began at the real store's very end has not parted from it by any file. The two look like a lost cluster's store and that of the world which was restored from it, and are read as one. No real tick is lost by that.

## The details, as built

The manual gives only what a user needs of this. These are the full rules, with their corner cases.

**Several copies** ([the manual](../docs/worlds.md))

```sh
quayside restore --store machine0/history --store machine1/history --store s3://backups/show --data show
```

Each file is read from whichever copy has it sound, and one of the newest segments also from its double. `--take-over` adds to the first store what that lacks.
Copies of different worlds are refused, and so are copies whose files show that their histories have parted, such as a store and a trial that was restored from its backup.
A trial that began at the very end of the other store, and has gone on alone, looks like a copy that is ahead. So do not name a trial's store.

With a copy on each machine, `restore` needs **all three**. Any of them may be behind, and nothing in it shows that.

| If | `restore` |
|---|---|
| A copy of each archive is named | Calls the history whole. A backup stands only for the copy that it was made from. At least two must be as they were when the cluster was lost, or it ends where the newest does |
| The others are all on this computer, in the folders where their archives kept them | Reads those too, and says so. If a later cluster has claimed one, as a trial in the same folders would, they count as missing. Name them only if that was the real one |
| The one store is the `history/` of a restored folder that has stored nothing yet | Calls it whole if the lost cluster's archives shared one folder, the new hosts are all loopback addresses, and neither it nor an archive's folder has been moved. Otherwise its parts may have run elsewhere, so the copies count as missing. If they never have, the option loses nothing |
| Any is missing | Changes nothing, and exits 2. It names each missing copy's archive, host and folder, and the `--accept-loss TICK` with which it goes on without them |

With that option it sets `flaw`, and does not call the history whole. Earlier releases did not note who keeps a copy. Their copies are counted by the `cluster.toml` beside one, or else in the new folder, and with no such file a copy passes for the only one.
