# Bug 112: an input takes over 100 ms to show in `closing-time.toml` (open)

**How it showed.** Once, on 3eedaac, with 3,000 players who each had WebTransport connections of their own: 103.9 ms at p99, against 100. The worst second had 135 ms. No tick was late, and every other guard held.

**Cause.** Not known. The cluster and the bots shared twelve cores, which were about 65% busy, on a computer whose other cores were full. The run cannot tell the gates' delay from the bots'.

**Fix.** None was tried.

**Test.** `audit/quick.txt` plays the rehearsal on eight cores. It must give no wrong answer, and its figure for that guard is printed. It did not miss the guard on 32 cores,
so a run in which it holds is counted as skipped, and not as a sign that the bug is fixed. To look for it as it was seen, run `quayside rehearse scenarios/closing-time.toml --nodes 4` on twelve cores.
