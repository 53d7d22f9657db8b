# Bug 35: a cue was told twice across `upgrade` or `restore`

**How it showed.** A client that stayed open was told a pending cue again, under a new number and for a later tick, and could play it twice.

**Cause.** A new generation skips ticks, so its cues must move. `CueBook::opening` gave them anew, as that was the only way to tell a client of another tick.

**Fix.** The cue sheet is carried over whole, with performers' verdicts, and each cue keeps its number. The next number jumps, as it did. A client that sees the jump asks for
all cues again, and tells those that it had as `CueMoved`, with their new ticks. One whose tick is as it was is not told again: a review found that a latecomer whose
first two pages lay on both sides of the jump was told of moves that had not happened. No message has changed.

**Tests.** All of `processes/continuity.rs`; `a_cue_that_a_new_generation_has_moved_...` in the Rust client, and its twin in `cues.test.ts`; the stories `upgrade` and `restore`.

**Cost.** One more kind of update in each client, which a program that plays cues should heed. A client that does not know the rule is told nothing twice, but keeps the old tick.

## A set list's lost seconds

**How it showed.** After `restore`, a list gave the cues of the lost seconds again under new numbers, and a client that had stayed open played them twice.

**Cause.** The store is the same whether the lost cluster gave such a cue or not, so it must be given. Only the client knows that it has had it, and a cue had no name but its number.

**Fix.** Each cue of a list has a *place*: the tick at which that run began, and its index in the list. Both follow from history, so the restored world gives the same. A client that asks is sent places,
and tells a cue whose place it has had as `CueMoved`, under the old number. Running the list again is another run. The venue's page no longer calls a moved jump that it has called.

**Tests.** `a_set_lists_cue_that_was_given_after_history_ends_is_told_once` in `cues/tests.rs`, also with a pause, a skip or a stop in the lost seconds; one in each client, the gate and the page; and the story `set-list-goes-on`.

**Cost.** A new message, `PlacedCues`, with 8 bytes more for a cue. A client keeps up to 8,192 places. The control group's state, a checkpoint's register and the inner protocol have new fields.
An opening keeps its shape and lacks them, so places are not carried over if history has no sound register at all. A client of e83258b does not ask, and is still told those cues twice.

**What failed.** We found no fix in the server alone, which would have served those clients too. They keep one number and take whatever is above it. If a list's cues were numbered when it starts, or given their old numbers at the opening,
any other cue in between would lift that number past some that they never had. Moving the list on skips cues that nobody got. Leaving cues at their ticks across `upgrade` would jump over up to ten seconds of the show.

Such a client does tell its gate the last number that it had, and so how many cues it had in the lost seconds. But not which: a performer's or the operator's may be among them, and to leave out so many of the list's would lose cues that it never had.
Numbers with room between a list's cues would tell that. But the lost cluster gives them, so they would have to be sparse always, and clients take a jump in the numbers for a new generation. And the gate that had read the old number would have to serve
that client until the list had passed the lost seconds, as the next gate is told only a new one.

**Review.** The first fix had loosened the stories' check `a_cue_plays_once` to excuse the set list. A review made it as strict as before again.
After the second, the stories' players all asked for places and dropped a repeat, so the check could no longer see a list's cue that the venue gave twice, even across a restart or `upgrade`.
Now half of them do not ask, and are held to it for all but a restore's lost seconds. Those are the expected failure `set-list-and-an-older-client`.
Places were read against a list run twice, a skip, a pause, two restores and an upgrade, and no cue is dropped or told twice. The older client's case also has an expected failure in virtual time, in `cues/tests.rs`.

**Closed.** Protocol 3 sends every client the places, and refuses older clients, so the case that was left cannot arise. Its two expected failures are deleted. Half of the audit's guests still ignore places, so that a cue which the venue gives twice shows.
