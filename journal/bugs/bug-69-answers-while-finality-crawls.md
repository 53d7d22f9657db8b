# Bug 69: while finality crawled, inputs went unanswered

**How it showed.** One tick became final in each second, for five minutes. A player then had 1,024 inputs without an answer, and 18% of their inputs were accepted in the minute after.

**Cause.** Answers age by seals, and by the time that a leader logs as waited. Any seal began that wait anew, so one seal a second aged the answers by one tick a second, and the player's pages filled with refusals.

**Fix.** A seal pays for one tick's time. What is left over counts as waited, once it has come to 4 s.

**Test.** `a_player_who_plays_on_while_finality_crawls_is_answered_then_and_afterwards`. **Cost.** None.

**Review.** The test fails without the fix. The rest was read only.
