# A full disk

An outside audit filled each replica's disk in turn, freed it, and later killed everything. All three replicas called their logs corrupt and
started empty. Run again on 0b08bf4, it gave 1,158 changed answers.

On ENOSPC `raft-engine` begins a new file, in case another folder has room. If that fails too, it goes on in the old file and leaves the new one
empty. At the next start the old file is not the newest, so its reserved zeros count as corruption. Every entry was intact.

We had tested "full" with a limit on file size. That gives EFBIG, which takes another path. And the simulator has no files. So the fault lay between the two.

## Options

| | |
|---|---|
| Set the engine to tolerate any corruption | It would open this folder, and drop real damage in silence too. |
| Open the engine again after each failed write | It reads the whole log, ten times a second, and what it finds might be less than was acknowledged. Not built. |
| Write our own log | The engine's format, index and purging gave no trouble under any fault below. |
| **Replace the engine's file system** | Chosen. One small trait, `files::FileSystem`, is also under checkpoints and the folder store, so one faulty disk tests all three. |

There are two defences, and either is enough. The engine knows ENOSPC by the word "nospace" in its own errors, which ours lack, so it no longer
begins that file. And a start removes a newest file that has no header and nothing after it. That takes no space, so a replica starts on a full disk,
and it opens what 0b08bf4 left.

## The faulty disk

A real folder plays the page cache, as the engine lists it by itself. Beside it the test keeps what is synced: sectors, sizes and names. Each workload
gets a crash, an EIO or a full disk at every call, followed by each of three kinds of power cut, by a restart and then a power cut, or by going on. Storms put 15
faults so close that they strike in each other's recovery; 5,000 seeds of each workload are clean. A failed sync marks its pages clean, as on Linux.

**It found one more loss, in its sixth storm.** The engine takes a read that fails at a start for a torn write, and cuts the file there. One passing
EIO would drop up to 16 MB of acknowledged entries. The sweep over every call had missed it, because its one start found an empty folder. It now has a start in the middle.

Reading the engine with this model in mind gave the rest:

- It never syncs the name of its first file, or of its folder.
- A start read what a killed process had left in the page cache, and the replica took it for synced. Syncing first is not enough: after a failed sync the
  next one succeeds and saves nothing. So the newest file is also dropped from the cache.
- It drops all that follows damage in the newest file. Each write now ends with a 16-byte mark. As a write is synced before the next begins, bytes beyond the
  damaged write's mark prove that it was once whole, and the log is set aside unchanged.
- If a file is missing, it passes over all before it.

## Breaking it

Each of these was planted alone. The count is of the 8 tests of `crates/store/src/tests/storage` that failed.

| Dropped | Failed |
|---|---|
| The sync of a log write | 4 |
| The sync before the engine opens; the one after; dropping the cache | 2; 3; 2 |
| The sync of a new log file's name | 4 |
| Ending the process after a failed sync | 3 |
| Removing a file with no header | 3 |
| That, and errors say "nospace" again, as in 0b08bf4 | 4, tmpfs and ext4 among them |
| Errors say "nospace" again, alone | 0: the other defence holds |
| The sync of a checkpoint's or stored file's bytes | 2 |
| The sync of its name: new; already there; replaced | 1; 1; 1 |
| The sync of a new folder's name | 6 |

The audit's `fullThenRestart` now passes on tmpfs, and on ext4 with the whole control group full at once.

## What is left

- A rehearsal's `full` gives ENOSPC from our file layer and not from the kernel, as mounting needs root. It strikes at once, while a real disk first lets the engine
  use up the 2 MB that it has reserved: in that ext4 run, 4 to 5 minutes of a control group's entries.
- Cutting the log is itself a write. If the log alone has filled a disk, someone must add space. A file of ballast would spare them that. ([Since mended](an-attack-on-our-own-mending.md#a-log-that-fills-its-own-disk), in another way.)
- A disk that fails every sync, or a sector that can never be read, ends the process at each start.
