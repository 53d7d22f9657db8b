# Bug 172: after `upgrade`, a TypeScript client said that no song held while one did

**How it showed.** Found by a check of the clients. A set list's item was skipped, which gives an ending and the next song for one tick. After 64 more cues and an `upgrade`, `holding` gave nothing for the rest of the song, three times of three.

**Cause.** `Programme` had forgotten the ending. It came back as `cueMoved`, and was put last in its topic's list. Of two cues for one tick, the later in that list won.

**Fix.** The higher number wins, as the protocol says. The Rust client keeps no programme.

**Test.** "a song holds though the ending that it replaced, for the same tick, is forgotten and then moved". It fails without the fix.

**Cost.** None.

**Review.** The script that showed it passes, and the test fails without the fix. The change was read, and nothing was found. The page was not tried in a browser.
