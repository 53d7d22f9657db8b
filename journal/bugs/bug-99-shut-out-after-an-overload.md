# Bug 99: a player who knocked all through an overload was shut out after it

**How it showed.** Seed 57027, once [bug 20](bug-20-a-wrong-tick-on-one-word.md) had dealt it anew: 20 s after a storm of 80 s, a player was still turned away as `TooOften`.

**Cause.** Each refusal is a session's ending, remembered for two minutes, and a player may have 100. One who tries again sooner than they are asked to used them up on refusals for overload.

**Fix.** From 90 endings on, a join during overload is not refused again. It waits, and is decided when the overload ends.

**Test.** `one_who_knocks_all_through_a_long_overload_gets_in_when_it_ends`, and that seed.

**Cost.** Such a player gets no answer meanwhile. One who heeds `retry_after` never has so many endings.

**Review.** Read only. Refusals for a full or closed venue, or for a crowded gate, still count.

## The same seed, and a wrong oracle

Under other deals that seed failed again, with a player who was not playing 20 s after the healing. Its faults were played with fresh deals until one failed, and that was traced. The overload ended after 11 s, as the lanes had 20 s to catch up.
The player was welcomed three times in the next 9 s, and the first two times left at once, by the simulator's own whim. The venue had done all that it was asked.

So a simulated player no longer leaves by whim between the healing and being served. Each must still have an input accepted, and be shown it in both lanes, within the same 20 s. Until the healing every show is as it was.

**Review** of that change, by reading. It acts only after the healing, and the 20 s and what counts as served are as they were. A player who is not yet served can no longer leave and come back in that time, so that is tried less; nor can they get out of a stuck session that way. The failing deal was not played again.
