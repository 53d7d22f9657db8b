# The price of a handshake

**The problem.** A [slow gate](spells-of-slowness.md) took three times as long over each packet once its players began to dial other gates. Its profile had one function far ahead of all others, a
multiplication of large numbers, with `p384` beneath it. We use no such key.

**The cause.** We had chosen TLS's ciphers and left the key exchange to the library, whose list begins with P-384. So every bot offered that, every gate accepted it, and so did the parts among themselves. It has no
fast code in `ring`. Browsers offer X25519.

**Now** gates take X25519 or P-256, and the inner network only X25519. A stranger can no longer choose the dear one either. Gates that did little else let in 100 to 145 connections in 200 ms of reading before, and
about 500 after: 1.4 to 2 ms each against 0.4, with the rest of their reading counted in.

**What it had cost.** The bots paid the same at their end. We had [rationed handshakes, queued them and raced them](changing-gate.md), and [doubled the gates](spells-of-slowness.md#more-gates), without asking why one was so dear. We profiled gates many times, but always in a
steady show, where nobody shakes hands. Every figure for joins and returns up to ae7a669 includes it, and is worse than browsers would have seen.
