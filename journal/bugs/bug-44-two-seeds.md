# Bug 44: one player without provisional state, and one without a cue

Both were traced on e83258b, with `hunt concert SEED`.

**710901 is [bug 43](bug-43-starved-by-cues.md).** Player 15 is one of those in eight who ask for 100 kbit/s. Their gate is killed at 3.4 s, with three long cues waiting, and they move to their partner. It never
names them a new one, and sends only final ticks from then on. That bug's test tells the same story.

**711318 was the oracle's mistake.** Player 20 comes back with a body that begins in tick 597. The cue that they were never told had ended in tick 491. The oracle took their time of arrival from
the client's own idea of the tick, just after a storm had moved the venue's clock by an hour. It now takes the body's first tick, if that is later. No cue that holds while the body exists is excused.
