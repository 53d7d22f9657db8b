# Bug 91: a small body was drawn larger than its solid

**How it showed.** A newcomer was drawn full grown while it was still small, so it seemed to stand inside its neighbours. In a deep crush that could last over a minute. Since [bug 75](bug-75-building-on-a-pit.md) it also happened to
whoever is eased out of a block or zone, or crushed.

**Cause.** A view has no size.

**Fix.** A size goes beside the view, to clients that set bit 5 of their `Watch`. Both of ours do. A provisional scene that has a small body ends in its views' sizes, in eighths and as runs. A showing of the whole crowd that has one begins with
*notes*, which give them in quarters. Both round down. The page scales its figures and its specks, and C and C# have `size` where `reserved` was. Views, digests and showings are what they were, so a client of e83258b is sent the same bytes as before.

**Tests.** `gate::tests::sizes`; the vectors, in both clients; "a small body is drawn no larger than it is" in the page's `people.test.ts`. Half of the audit's players ask for sizes.

**Cost.** An addition to the players' protocol, and a new inner one. Nothing while all are grown; otherwise up to a byte for a view, and about 10 bytes for a showing and some bits for each small member.
The cluster's `Record` had no bits free, and took them from its note of the last input. That is now right within 16,383 inputs of the gate's own count, or 2,047 for a small body, and not 32,767.
A far body is sized once a second, so one that shrinks and grows again between two showings is not seen to. A client of e83258b still draws everyone full grown.

**What failed.** With sizes in final scenes too, a player on 100 kbit/s among small bodies lost two ticks of provisional state. Final state is not drawn, so it has none. That was not enough: what a narrow line can do without
left room for the next frame only, so a lean part of one second starved the frames of the next. It now leaves room for the whole second's.

**What was weighed.** An unused combination of `pose`'s bits, or the emote's bits, would have changed what every present client is shown.

**Review.** The TypeScript client was given 140,000 random notes with right checksums and 550,000 damaged frames and cues, and neither threw nor drew a place that is no number. The Rust decoders were only read. The page draws in Chromium with no complaint of the shader, and C#'s layout agrees with the header.
