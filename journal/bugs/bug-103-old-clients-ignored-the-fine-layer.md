# Bug 103: a client of e83258b ignored the whole fine layer

**How it showed.** Such a client was welcomed, and drew everyone beyond its nearest 230 without finer places or facings. Nothing said why.

**Cause.** The fix of [bug 40](bug-40-a-damaged-fine-byte.md) ended every fine piece in a checksum, and left the protocol at version 2. The older client found four bytes too many.

**Fix.** A client says [what it knows](../../docs/protocol.md#versions) in the spare bits of a `Watch`, and only one that asks gets the checksum. Both clients ask, and still take no piece without one.
We chose those bits over a new version or a new field of `Hello` because a gate of e83258b ignores them. So for this change either end may be the older. For [bug 83](bug-83-a-download-costs-final-ticks.md)'s that is not so: servers are upgraded before clients.

**Test.** `a_client_that_knows_of_no_checksum_can_read_the_fine_layer` in `gate::tests::whole_crowd`, and `every_packet_of_e83258b_still_means_the_same...` in `wire`.
On a real cluster that build's TypeScript client ignored all of 425 fine pieces before, and takes all of them now. Its bots play, and its `audit/run --safety` passes.

**Cost.** Twelve bytes with each hello. A client that does not ask has bug 40 as it always had. One that was built between the two fixes wants the checksum and does not ask, so it gets no fine layer until it is built again.

**Review.** Read only. A hello's `Watch` is in its packet, so no gate has one without the other, and a fine piece with no checksum is ignored by a client that wants one.
