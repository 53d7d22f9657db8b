# Stale pulls kept a replica behind

**Found by** `peak-losses.toml` at a full house: ticks were late for 10 s after a log machine was killed, against P7's 2.

**How it showed.** The shard's one follower served every lane, on a machine that lost a quarter of its time. When inputs tripled it stalled for 150 ms at a time.
What it sent to lanes then grew from 6 MB/s to 48, in 350 answers a second of 130 KB each, where 8 KB is usual. The replica that came back did the same, for three seconds. Sound shards sent 7 MB/s in all.

**Cause.** A lane asks another replica if the first is slow, takes the first answer, and goes on. The slow replica kept each of those pulls for a second, and answered them all.
An answer holds everything that was logged since its pull, so one that is half a second late is fifteen times as long, and nobody reads it. The work grew with the square of the delay, and made the delay.
We first blamed the archives, which were catching up then. They sent too few pulls for that.

**Fix.** A lane awaits one answer from a shard at a time, so its later pull takes the place of its earlier one, and so does a preview. A replica that is behind now owes each lane one answer.

**Test.** `a_replica_that_was_behind_answers_only_the_last_pull_of_each_lane`, in the crate `log`.

In three later full houses with a replica away, its fellow sent lanes 10 to 20 MB a second, in the seconds that we looked at. Single ticks were still late.

**Cost.** None.
