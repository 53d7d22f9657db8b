# Archiving history

The log must stay short, so something has to carry 1.2 million inputs a second out of it, at six bytes each or
fewer, without ever holding up a checkpoint or a tick. Times below were taken on a 32-core computer that was busy
with other work (load 40 to 70): trust the ratios.

## The layout of a segment

An input is 12 bytes in memory. We tried three layouts, each under three levels of zstd, on the 4.4 million inputs of
a real `chaos.toml` run (3,000 players at 15 a second). Inputs only, best of three, on one thread:

| Layout | zstd 1 | zstd 3 | zstd 9 |
|---|---|---|---|
| Rows, as they lie in memory | 6.19 B, 52 ns | 4.76 B, 78 ns | 4.36 B, 348 ns |
| Columns of differences from the body's last input, **by tick** | **0.85 B, 32 ns** | 0.87 B, 35 ns | 0.82 B, 97 ns |
| The same, by body and then tick | 0.91 B, 59 ns | 0.91 B, 61 ns | 0.84 B, 138 ns |

We expected the layout by body to be smaller, as it puts a player's habits side by side, and chose by tick only
to save the transposition. By tick is the smaller as well. Higher levels buy almost nothing once the differences are
taken. The trial is `crates/server/examples/segment_formats.rs` in commit 9a9dfd0.

Bots are more regular than people, so the bound that matters is for noise. With every bit of every intent random, a
segment takes 4.74, 4.35 and 4.05 bytes an input at 10, 20 and 30 inputs a second (a test holds it under 6). Whole
archives of rehearsals, with orders and a checkpoint every 10 s, took 0.5 to 2.1 bytes an input; `club.toml` 1.39.

A segment of a made-up full house at the peak (2.4 million inputs, 2 s) was encoded and synced in 134 ms. That
leaves out sorting it and pulling it from the log.

## Keeping up

We ran one real archive beside `log_load` (four shards, 1.2 million inputs a second, 20 s), twice. It used 0.09 and 0.14
of a core, and 163 MB at most. The computer was so busy that the log was late with or without it (p50 from a window's
close to the last lane: 324 and 505 ms with, 145 and 641 without), so whether it disturbs the log is still unmeasured.

The second of those runs showed a flaw: the archive ended about 8 s behind. To be gentle it asked for three ticks at a
time and waited for the answer, so any round trip over 100 ms left it ever further behind. Now one that is behind asks
for all that it lacks, and the log decides how much to put in an answer.

## Who writes it

We did not want another election. Segments end at fixed ticks and their contents follow from the log, so writing one
twice is harmless, and all that is needed is that usually only one archive does it. Two rules give that: go on duty
when `archived` stands still, and stand down when it passes your own work. By those alone, two archives that keep
step would both stay on duty for ever, as neither is ever passed. So each also keeps half a second behind the one
before it. A test takes the store away for 30 s, which puts all three on duty, and sees one left afterwards.

## When the store is away

A part has one worker, and its jobs end in order, so an upload that hangs would have held up every checkpoint behind
it. Shipping is therefore two jobs that both return at once: hand the parcel to a thread of its own, and ask after it.

Meanwhile history waits in the live log, which is replicated already. Spooling it to the archives' disks would only
move the growth to another disk, and would need a second majority to count as safe. We did not build that.

**What failed.** The archive opened the store when it started, and exited with a helpful message if it could not. A
rehearsal took the store's folder away for 20 s and killed every process in the middle of that. No archive would
start, so no lane could get its checkpoint, and the show stood still until the store was back: 6,139 ms from the
restart. Now the store is first reached when there is a parcel for it. The same rehearsal then recovered in 213 ms.
Neither lost any history.

## The details, as built

The manual gives only what a user needs of this. These are the full rules, with their corner cases.

**History, in the object store** ([the manual](../docs/archive.md))

`store` in the cluster's file is a folder, or `s3://bucket/prefix`. For S3, set `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY` and `AWS_REGION`.
For a server of your own, also set `AWS_ENDPOINT` or `AWS_ENDPOINT_URL` to `https://host:port` or `http://host:port`. It must support conditional writes.
The tests use `moto`. Amazon's own S3 has not been tried.

- **Only S3's own answers count.** A proxy's page or 404 is a failure to reach the store, and never an empty listing or a lost file. So is a folder whose mount goes while it is in use.
- **A server that limits its rate** with 503 or 429 is waited for, as long as some requests get through.
- **A prefix is used as it is written.** A history that is already under its percent-encoded form, such as `b%C3%BChne/` for `bühne`, stays there.
- **`init --store` writes a folder's path from the root.** A relative one counts from the working directory, and must be there. Only `history` need not be: it then means the default, a copy on each machine.
- **What root adds to another user's folder store,** as by `prune` or `claim`, is given to that user.

| File | Holds |
|---|---|
| `segments/000000000060.bin` | The events and inputs of the 60 ticks up to that tick |
| `checkpoints/000000000300.bin` | Every body at that tick, with the *register*: whose they are, the bans, stewards, keys, cues and latest calls. There is one every 10 s, though a fault may skip one |
| `openings/000000002700.bin` | The state in which a later generation began, or at which history was pruned |
| `inputs/000000002640.bin` | Pruned inputs that are recent enough to be resent, so that `restore` can answer them |
| `doubles/0` to `doubles/10` | A second copy of the newest segments, which `restore` reads if one is lost or damaged. They are overwritten in turn. None is written while history is catching up |
| `last-stored`, `last-stored-ID` | A note of the last segment of the root, or of that branch, by which a store that has lost its end is known. It is overwritten after each upload, and also says which archives keep a copy, and where. Each archive has one in its own folder too |
| `location-for-archive-0` | In a folder beside `parts/`: where the store was, so that a copy of the disks knows whether it was copied too |
| `uptimes/1799166802634023.json` | In a folder: the writing machine's uptime, by which `prune` corrects the files' dates |
| `reserve/` | In a folder: two files of padding, each about as large as an upload, so that `prune` has room on a full disk |
| `clock/` | For a moment: an empty file, by whose date `prune` reads the store's clock |
| `manifests/000000000060-HASH.json` | The name and hash of the segment that follows that file. It is written first, and only if there is none, so two clusters never write one name |
| `branches/ID.json`, `branches/ID/` | After a fork: a branch's parents and the tick at which it leaves them, and its own files, laid out as above |
| `claims/000000000001.json` | Which branch is live, and which cluster adds to it |

Each `.bin` is compressed with zstd and has a checksum, and each segment holds a hash of the one before. `crates/store/src/archive/stored.rs` has the layout.

- **Old bans and calls are stored every five minutes,** once there are over 256. The checkpoints in between have only those of the last five to ten minutes. `restore` completes one from
  either of the two whole ones before it, or else from the segments. If more than five minutes of files are lost in a row, it may lack the calls of the oldest of those ticks, and says which.
- **Every read is checked.** A file counts as damaged only after three equal answers, and in a bucket as damaged or missing only if the listing agrees. Any other bad answer is a failure to reach the store.
- **A file is synced before it counts,** and no sound `.bin` is ever replaced.
- **One archive writes at a time.** If it stops, another takes over within seconds, or within 40 s while history is catching up.
- **The log drops a tick only when it is stored,** and behind the latest checkpoint.
- **Losses are noticed.** The archive rewrites lost files of the last ten minutes by itself. It slowly relists and rereads older ones, and `status` reports any that is missing or damaged. `quayside replay` reads them all at once.

**While the store is unreachable** the show goes on, and the log grows on the replicas' disks until it is back. After 10 s `status` exits 1.
If most of a group's disks fill, the venue waits rather than lose history.

**Checkpoints, on each archive's own disk** ([the manual](../docs/archive.md))

Every second, sim nodes send their bodies to every archive. An archive checks them against the announced tick, and syncs them to one file.
Once a majority have, the checkpoint is logged as *kept*, and any sim node may start from it.

- An archive with an empty or old disk fetches the kept checkpoint from the others, or from the sim nodes. If nobody has it, it is replayed from the store.
- An archive's disk needs room for 40 checkpoints, or 50 MB at a full house. With a full disk it keeps no new ones, but still starts, and serves what it has.
- Slow disks make checkpoints rarer, and so recoveries longer.
