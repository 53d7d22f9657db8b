# Bug 35: a cue was told twice across `upgrade` or `restore`

**How it showed.** A client that stayed open was told a pending cue again, under a new number and for a later tick, and could play it twice.

**Cause.** A new generation skips ticks, so its cues must move. `CueBook::opening` gave them anew, as that was the only way to tell a client of another tick.

**Fix.** The cue sheet is carried over whole, with performers' verdicts, and each cue keeps its number. The next number jumps, as it did. A client that sees the jump asks for
all cues again, and tells those that it had as `CueMoved`, with their new ticks. One whose tick is as it was is not told again: a reviewer found that a latecomer whose
first two pages lay on both sides of the jump was told of moves that had not happened. No message has changed.

**Tests.** All of `processes/continuity.rs`; `a_cue_that_a_new_generation_has_moved_...` in the Rust client, and its twin in `cues.test.ts`; the stories `upgrade` and `restore`.

**Cost.** One more kind of update in each client, which a program that plays cues should heed. A client that does not know the rule is told nothing twice, but keeps the old tick.

**What is still open.** A set list's cue that was given after the end of a restored history is given again, with a new number, when the list gets there. The store is the same whether the lost cluster
gave it or not, so it must be given; and its old number may have gone to another lost cue, so a client that had that would miss it. An expected failure in `cues/tests.rs` shows it. We also thought of leaving cues at their ticks across `upgrade`:
then up to ten seconds of the show would be jumped over.

**Review.** The fix had loosened the stories' check `a_cue_plays_once` to excuse the open case. It is as strict as before again, and `set-list-goes-on`, which then fails after its restore, is an expected failure in `audit/quick.txt`.
A reviewer found no fix in the server alone. Giving the list's next cues their old numbers at the opening makes a client miss some, if any other cue was among the lost ones; moving the list on skips cues that nobody got.
A cue that carried its place in the list would let clients drop the repeat. That changes the protocol and every client, and was not tried. The test that first showed the bug passes unchanged.
