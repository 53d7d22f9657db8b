# Bug 132: an overtaken part left a client with the old venue for good

**How it showed.** The venue changed while a client was fetching it, and the reply with the old tag came after the new terms. With jitter alone that was one client in 160. Found by a check of the clients, on real processes.

**Cause.** A part with another tag took the fetch over to that tag, whichever was the later.

**Fix.** Both clients drop a part whose tag is not that of their terms.

**Test.** `a_part_that_newer_terms_have_overtaken_does_not_bring_the_old_venue_back`. The recorded conversations hold the TypeScript client to the Rust one.

**Cost.** A part that overtakes its terms is asked for again.

**Review.** The script that showed it was played twice, in TypeScript. The second play passed. In the first, on busy cores, one client of five kept the venue from before both changes, and not the one between them as in this bug. The script holds back every part for good if no further terms come, which would explain that, but it was not traced. Rust was only read.
