# Bug 85: the whole crowd's worst frame (open)

**How it shows.** The worst frame is 107 cm out when many leave, 88 when many come, and 103 or more two seconds after a far player's gate has died. The guard is 75.

**Cause.** A showing says nothing of the second before it, so a leaver's last second is guessed, and a newcomer's first is drawn at its end. A change of gate stops the stream for
longer than a far player has in hand.

**What was tried.** Guessing from the mean of a body's last two moves, which halves the noise of rounding, gave 105, 88 and 104 cm. Guessing only four fifths of that way gave 100, 88 and 102.
So a better guess is no cure, and neither was kept.

**What is left to try.** Send where each leaver was last seen and each newcomer first, from the two samples between showings, which the encoder now keeps. And let a partner send deltas
while it covers. Both add to the protocol, and neither was built.

**Tests.** Three in `gate::tests::worst_frame` are expected to fail.
