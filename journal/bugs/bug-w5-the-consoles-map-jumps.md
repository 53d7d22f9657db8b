# Bug W5: the console's map jumped under the pointer, and other things that it showed were not so

**Who found it.** CI, where the steward's test failed once and took two later tests with it. An independent study of tests that fail now and then forced the cause. An independent test of the console found the rest.

**How it showed.** For two minutes no click on a player's pixel opened her panel. She was then never banned, so the next two tests counted 301 bodies.

**Cause.** The header was a row that wraps. At 1,000 px it needed 955 of its 964, so " · overloaded" or " · doors closed" in the headline made it 34 px taller, and the crowd moved 17 px under a steward's pointer.
A second cause gave the same failure: each click threw away the answer to the last, and the test clicked faster than a slow cluster answers. The test already waits for its look-up, with the answer held up for 300 ms. CI's output does not tell which of the two it met.

**Fix.** The header is a grid whose height depends on the window alone. A headline that does not fit is cut short, and has its whole text as a title.
Moving the camera against the jump was rejected: it mends the crowd's picture, but the buttons beside it still move.

The test works out its pixels from the map's box, at the same places in the venue, and its player leaves whatever happens.

**Test.** "the map stays where it is whatever the headline says", in `web/test/console.test.ts`, fails at all three widths without the fix.

**Cost.** In a window under 1,500 px wide the headline has a row of its own, and the map is 34 px shorter.

## The rest

| What happened | Now | Test |
|---|---|---|
| With its program hung, the page said "On time" and "19 of 19 ready" for good. So it did over a map that had stopped | After 5 s with no news it says so, and dims what is old. Requests have no time limit, as a slow call may still take effect | "a map that has stopped, and a page whose program hangs…" |
| A dismissed steward's ban was sent again under the name of whoever signed in next, and names stayed readable | Only a question is asked again. The page is hidden behind the sign-in | "a dismissed steward's ban is not sent again…" |
| A token pasted with curly quotes gave "the program does not answer", even after a reload | It is refused like any wrong token | "a console opens from the configuration file…" |
| The page decoded a set list itself, and so garbled one in Latin-1 | It sends the file's bytes, and the cluster refuses them | "a set list goes to the cluster as the bytes that were saved" |
| Escape did not call off a move | It does | "Escape calls off a move" |
| `replay --serve` on a pruned history ran its clock from 00:00 over a frozen picture | It starts where history does | "a pruned recording starts where its history does" |
| The demo started its set list again after somebody had stopped it | It stays stopped | None: it takes a whole song to show |
