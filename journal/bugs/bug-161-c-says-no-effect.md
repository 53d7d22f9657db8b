# Bug 161: the C header said that a refused input has no effect, though its intent is made again

**How it showed.** `QUAYSIDE_EVENT_KIND_REFUSED` was described as "had no effect". Found by a check of the clients.

**Cause.** The words were older than the rule that [the latest intent holds](../../docs/clients.md#what-your-game-can-rely-on), which all the libraries keep. The event itself is right: that input is never applied.

**Fix.** The header says both.

**Test.** None, as no behaviour has changed.

**Cost.** None.

**Review.** Only read.
