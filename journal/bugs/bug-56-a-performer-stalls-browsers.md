# Bug 56: one performer stalled every browser

**How it showed.** A performer gave each cue a new topic, at the allowed rate. After 29 minutes one cue cost every browser 100 ms.

**Cause.** `Programme.add` kept the last cue of every topic for ever, and compared each with all the others at every new cue.

**Fix.** Cues are kept by topic. Once in 64 cues, those that were replaced, or ended five minutes ago, are forgotten. At most 4,096 are kept,
whatever a gate sends. Ended ones are not forgotten at once, because a cue with a higher number and an earlier tick may still be on its way.
The Rust and C clients keep no programme.

**Test.** `hours of moments...` in `web/client/test/cues.test.ts`. It counts work, and does not time it.

**Cost.** None.

**Review.** The limit of 4,096 forgot the oldest cue first, which is the song that holds, and kept moments that had ended. It took over 13 cues a second
for five minutes, which performers alone cannot give. Those that have ended now go first (`however many moments...` in `cues.test.ts`).
