# Bug 30: `restore` used final ticks, and body ids, a second time

**How it showed.** In three ways: a generation had stored no segment; the clocks had been ahead at a cold start; or one store was restored from twice.

**Cause.** It opened ten seconds after the tick that the stored schedule would have reached by now. There was no schedule, or a wrong one; and a first restore runs ahead of that schedule by those same ten seconds.
Body ids were skipped by a fixed number.

**Fix.** An opening's checkpoint has the date. Ticks are skipped ten times as fast as they can be used, for all the time since history ended, so a later restore starts beyond an earlier one however long that ran.
A history that ends in the future, or has no date, is taken to be over a day old. Skipped body ids grow with the square root of that time. On top of that, ids are skipped as fast as a world can give them out, 15,360 a second, but counted round every 2^26, which takes 73 minutes.

**Tests.** `a_second_restore_uses_no_tick_or_body_id_of_the_first_...`, those in `generation/archived.rs`, and the stories `restore-twice` and `clock-was-ahead`.

**Cost.** Ticks jump further: 26 million for a day, and no longer by a day at most. A restore uses up to 67 million ids, and less once many are gone. So from a history that is five minutes old, a world has usually used the ids after which a player gets 8 new bodies at once and then one in 10 minutes.

**What cannot be mended.** `restore` only reads the store, so it cannot know of an earlier restore, and there are too few ids for every moment to have its own. Two restores that are nearly a whole number of rounds apart
can give one id twice: for two full houses, about one pair in a thousand. And a world that starts below the other reaches its ids in the end, typically after millions of joins.
`--take-over` leaves its mark, and has no such limit. The expected failure is `two_restores_give_no_id_twice_however_far_apart_they_are`.

**Review.** The square root alone kept two restores only 8,000 ids apart if they came ten minutes apart on the next day, so a full house was sure to get ids twice. A review added the rounds, and the expected failure for that case now passes.
A random skip was rejected, as it is sure of nothing even for restores a minute apart. Rounds taken from all the ids left none after a year of nightly restores, so they keep to three quarters.
The first test and both stories pass, and a world with ids beyond 67 million was run with 300 bots.

To refuse in doubt would be to refuse every `restore` without `--take-over`, as nothing shows an earlier one.

**A last look** found no fix either. A mark in the store would be one, but O9 promises that `restore` only reads it, and a copy of the store would lack the mark. Without one the first id can depend only on the store and the time, or on chance.
To keep apart full houses that are restored 3 s apart or more takes 1.15 billion ids for each day of the history's age, and there are 4.3 billion in all. Wider ids would be another protocol, which no client of e83258b speaks.

**Closed** with protocol 3, by a narrower promise that can be kept. An id is never given twice along one line of generations, and two lines never have the same cluster name. `Welcome`, all four clients and the HTTP API now give that name.

Ids of 64 bits would have cost every frame, body and stored input. A name that survives `upgrade` would have been a new stored field, and the cluster's name also tells a tried-out backup from its original.
The square root and the rounds are gone, so a restored world no longer loses its 4 million free ids. A fixed skip of 65,536 stays, so that a program which knows bodies by id alone is still right about the seconds that a restore usually loses.
The price is that two restores from one store now always give the same ids, where they seldom did.

A restore ends every session, and a `Client` ends with its session, so its names go too. The page's own list of names is dropped when the cluster is another. Invitations name players, not bodies.
A session also forgets which body it has left, or it could ignore a true welcome to that id.

The test is `two_worlds_from_one_store_that_give_one_body_id_to_two_players_have_different_names`. The audit's `restore-twice` failed on this change, as it should. Its check now allows an id again only if a restore has said that the first join is lost, and the names differ.

Eight more bytes in `Welcome` made the gate's `the_room_that_is_kept_for_the_venue_holds_up_no_answer` fail. It had passed by chance: of 40 sizes of a welcome, 28 failed. A part of the venue now leaves the room that the next second's frames need, and none of the 40 fails.
That is no proof. Fixed margins of 150 and 600 bytes also passed all 40, but 1,000 failed all, so the outcome still depends on when a part happens to be sent.

**A review of the audit's check** found it looser than it had to be. It let any restore reuse an id from the lost seconds, so it would have passed with no skip at all, and it took a join with no final tick for lost.
An id may now come again only where a restore went back to before an earlier restore, and a new check wants another name after every restore. The records of twenty stories with restores pass both.

More than 65,536 joins in the lost time do bring ids again, under the new name. That was read and not run. Two copies of one restored folder that has yet to run have one name, as such a folder must be free to move.
The manual said that two branches never share a name, and now states this limit.
