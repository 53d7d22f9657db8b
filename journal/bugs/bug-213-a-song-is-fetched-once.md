# Bug 213: one failed fetch left a player without the whole song

**How it showed.** Suspected by a check, from reading, and then shown in Chromium, with the first request for a song cut off. The page never asked again.

**Cause.** The song was marked as asked for, and stayed so when that failed.

**Fix.** While the song is wanted, the page asks again after 1 to 2 s, doubling to 16 to 32 s, and joins in the middle. A file that has come and cannot be decoded is not fetched again.

**Test.** "a song is heard though its first fetches fail", which fails without the fix.

**Cost.** A wrong address draws a request from each player every 16 to 32 s while its cue holds.

**Review.** The test passes, and fails without the fix. The change was read, and nothing was found. It was not played in a browser again.
