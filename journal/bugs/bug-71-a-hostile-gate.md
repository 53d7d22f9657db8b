# Bug 71: a hostile gate ended a Node program, or made a game take 512 MB

**How it showed.** A venue that could not be read, or a partner at `a:99999`, threw out of the TypeScript client. In C, 10 kB of terrain took 512 MB.

**Cause.** The venue was read outside the `try` that packets are read in, and a WebSocket's constructor throws for a bad address. The index of slabs bounded
its squares, but not how many slabs each lists.

**Fix.** Such a venue counts as lost, and such a partner as one that cannot be reached. The index makes its squares wider until it lists at most four million, which
changes no step: a wider square only offers more slabs to be ruled out. The same went into TypeScript's `Ground`, which had no bound at all. Both clients
now also bound the unfinished pieces of the whole crowd, and Node takes no message of over 1 MiB.

**Tests.** `web/client/test/host.test.ts`, and `ground::slabs::tests` in `crates/world`.

**Cost.** A terrain whose slabs' bounds cover over four million squares is stepped more slowly.

**Review.** TypeScript took messages of 64 KiB, though the protocol allows 1,150 bytes and its limits count messages. So a gate could still make it keep
1 GiB as the parts of a venue (128 MiB were measured after an eighth of them). It now refuses such a message, as Rust always has (`host.test.ts`).
