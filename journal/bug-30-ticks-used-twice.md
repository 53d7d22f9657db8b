# Bug 30: `restore` used final ticks, and body ids, a second time

**How it showed.** In three ways: a generation had stored no segment; the clocks had been ahead at a cold start; or one store was restored from twice.

**Cause.** It opened ten seconds after the tick that the stored schedule would have reached by now. There was no schedule, or a wrong one; and a first restore runs ahead of that schedule by those same ten seconds.
Body ids were skipped by a fixed number.

**Fix.** An opening's checkpoint has the date. Ticks are skipped ten times as fast as they can be used, for all the time since history ended, so a later restore starts beyond an earlier one however long that ran.
A history that ends in the future, or has no date, is taken to be over a day old. Skipped body ids grow with the square root of that time.

**Tests.** `a_second_restore_uses_no_tick_or_body_id_of_the_first_...`, those in `generation/archived.rs`, and the stories `restore-twice` and `clock-was-ahead`.

**Cost.** Ticks jump further: 26 million for a day, and no longer by a day at most. From a history that is three days old, a world has used the ids after which a player may have only so many new bodies.

**What cannot be mended.** `restore` only reads the store, so it cannot know of an earlier restore, and there are only 2^32 body ids: no rule can skip, in every second, the 15,000 that a world could give out.
So two restores from one store can give one id twice, if the first let in more newcomers than were skipped between them: about 25,000 if they come one and two minutes after the loss, and 8,000 if they are ten minutes apart on the next day.
`--take-over` leaves its mark, and has no such limit. An expected failure in `generation/archived.rs` shows it.
