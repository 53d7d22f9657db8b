# Bug 40: a damaged byte of the fine layer was believed

**How it showed.** On a line that damages packets, players drew bodies in the wrong quarter of their cell, or facing the wrong way. Under TLS that takes a bug in a gate.

**Cause.** Keys and deltas had a checksum, and the fine layer had none.

**Fix.** Each fine piece ends in a CRC-32 that goes on from its showing's. So a piece that is damaged, or was made for another showing or district, is ignored by both clients.

**Tests.** `a_damaged_piece_of_the_fine_layer_is_not_believed` in `gate::tests::whole_crowd`, and `web/client/test/vectors.test.ts`.

**Cost.** Four bytes of each fine piece, up to 1 kbit/s, and a change to the protocol. At first it went to every client, which was [bug 103](bug-103-old-clients-ignored-the-fine-layer.md). Now a client asks for it.

**Review.** Read only, in both clients. Nothing was found.
