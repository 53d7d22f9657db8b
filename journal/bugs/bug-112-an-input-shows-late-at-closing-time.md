# Bug 112: an input takes over 100 ms to show in `closing-time.toml` (open)

**How it showed.** Once, on 3eedaac, with 3,000 players who each had WebTransport connections of their own: 103.9 ms at p99, against 100. The worst second had 135 ms. No tick was late, and every other guard held.

**Cause.** Not known. The cluster and the bots shared twelve cores, which were about 65% busy, on a computer whose other cores were full. The run cannot tell the gates' delay from the bots'.

**Fix.** None was tried.

**Test.** None shows it. The rehearsal was an expected failure in `audit/quick.txt`, but did not miss that guard in CI, on 32 cores, and was taken off the list.
That does not show that it is fixed. To look for it, run `quayside rehearse scenarios/closing-time.toml --nodes 4` on twelve cores.
