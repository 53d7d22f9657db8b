# Bug 100: one shard's answers were forgotten between upgrades

**How it showed.** Once, in the audit's story `generations-in-a-row` on b2a457e. The world was upgraded twice, the second time to two shards. Then five times it was started, killed within 1.5 s, and upgraded again.
By the sixth upgrade's run, inputs that had been accepted five seconds earlier were answered `TooOldToTell`. P2 promises their answers for 60 s. Both of the audit's players with bodies in shard 1 lost
all twelve of theirs, and both in shard 0 kept them. No answer was false, the inputs stayed applied, and later ones were accepted.

**Cause.** Not found. It is a race: the same story passed when it was played again to look, as did six shorter variants. The ticks that an upgrade skips should not age answers, as a shard opens at age 0.
The answers are in a new log's first entries and their floor is in its snapshot, so a log that was read or copied without those entries would show just this.

**Fix.** None was tried.

**Test.** The story is an expected failure in `audit/quick.txt`. It seldom shows, and while it is listed so, its other checks cannot fail `./test` either.
