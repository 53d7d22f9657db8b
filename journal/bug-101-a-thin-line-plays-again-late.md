# Bug 101: a far player on a thin line takes just over 2 s to play again

**How it showed.** In both plays of the audit's story `thin-lines` on b2a457e, once with the computer quiet. The same player, with 140 kbit/s and 224 ms away, was sent no provisional state for 2,001 ms when their gate was paused,
and for 2,034 ms when it was killed. That is from the last one that they were sent; from the fault itself it is just under 2 s, before their line's delay. Their partner sent them the final ticks meanwhile.

**Cause,** from the packets alone. Their resume reached the partner 1.25 s after the fault, and was welcomed at once. For 0.7 s more they were sent only final ticks and long cues, to which provisional state yields on a low budget (bug 43).

**Fix.** None was tried.

**Test.** The story is an expected failure in `audit/quick.txt`. It is timed and the margin is thin, so it may not show.
