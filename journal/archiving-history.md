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
