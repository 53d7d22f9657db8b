# Bug 123: a player who missed the cue that ended a song was told for good that it held

**How it showed.** A song was ended while a fan's line was out. If 128 more cues were given before they were back, or they were away for 93 to 120 s, `holding` still gave the song. Found by a check of the clients, on real processes.

**Cause.** The sheet forgot a cue that was over, even if it was all that told of another's end.

**Fix.** Each cue notes until when those that it replaced would hold. While that matters, the last on its topic is kept, and no other cue pushes it out. At most 256 are kept so, which is more topics than performers can begin and end while a session is away.

**Test.** `the_cue_that_ended_a_song_is_kept_for_whoever_missed_it_however_many_follow`, and `ever_new_topics_…` for the bound.

**What failed.** At first they were kept for ten minutes. A check of the fix had every gate down for longer, which shows nobody out.

**Cost.** A field for each cue in the control group's state. The sheet may have 384 cues, not 128.

**Review.** The script that showed it passes. One gap was found in the first fix: an outage shows nobody out, so a session can be away for over ten minutes. With every gate down for 10.5 minutes, 3 fans of 3 resumed and were never told that the song had ended. The bound of 256 was only read.

After the second fix that script passes: all three fans were told of both endings. An ending now stays until 256 others push it out, so the test no longer asks that the sheet becomes empty.
