# Bug 194: far players on lossy lines lose too many inputs while their gate fails (open)

**How it shows.** Found by a tester of the rehearsals. In `touring.toml`, 99.79% of the in-window inputs from 250 to 300 ms away were accepted, against 99.9, and 99.86% on a00f081. That is eleven inputs, and each was answered. The worst seconds were those in which a gate was paused or killed. The cores were 85% idle.

**Cause.** Not proved. From so far an input has no time to be sent again, so it goes to the gate and to its partner. While the gate is failing only the partner's copy counts, and these lines lose 2 to 5%.

**Fix.** None has been tried. A far client could send its partner two copies.

**Test.** The rehearsal is an expected failure in `audit/quick.txt`. The count is small, so it may not show.
