# Bug 108: unread cues took memory without bound

**How it showed.** By reading. A Rust program that did not call `next`, or a game that did not poll, kept every cue that a gate sent. The C library also kept every change of gate and of friends.

**Cause.** Cues were spared from the mailbox's limit so that none would be missed, and the C library's queue had no limit.

**Fix.** One `Backlog` serves both. At 4,096 unread cues it drops half: first those that a later one has replaced, then those that are over and end nothing that the program holds, and only then the oldest of the rest.
A sound venue has at most 64 that hold or are to come, so it never comes to those. The C library hands a game 1,024 events, and keeps further news in a backlog until it has taken some.

**Tests.** `client::backlog::tests`, and `worker::tests` in the C library.

**Cost.** A program that is thousands of cues behind misses old moments. In C, a reply can then overtake older news.

**Review.** The backlog knew the present only from scenes, and a spectator with no camera may get none. It then dropped the oldest cues, though they held. It now also tells the time by the cues themselves, as few can be still to come:
`unread_cues_cost_a_spectator_who_is_sent_no_scenes_none_that_holds` failed before.
