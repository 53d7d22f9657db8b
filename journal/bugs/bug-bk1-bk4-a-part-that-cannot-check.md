# BK1 and BK4: a part that could not check held up the one that was sound

**Who found it.** An independent test, on real processes. Both came with [the second word](../what-a-stolen-key-can-still-do.md).

**How it showed.** With one director dead and a second cut off from the sim nodes, no checkpoint was logged, and the show stopped after a minute (BK4).
With one archive dead and a second without the shared store, or two without it, history stopped after 32 s, and the store lacked 602 of 943 accepted inputs (BK1). Had the second part been dead too, all would have gone on.

**Cause.** The log takes one part's word only while the others are silent. "I do not know yet" is an answer, and a part gave it even when it had no means ever to know.

**Fix.** Such a part now says nothing, and so counts as absent. It judges by its own state, never by what is proposed, and it still gives any fingerprint that it has. The log's rule is unchanged, and so is every message of a healthy cluster.

- A director has no means while it has heard no sim node for 3 s.
- An archive has none while an upload to a shared store has failed or been refused in the last 10 s with none arriving since, or has hung for 10 s longer than its ticks lasted. The first try left refusals out, and BK1 still showed: a lost mount leaves an empty folder, which is refused as a history with a hole.

| Not chosen | Why |
|---|---|
| The log counts only answers with a fingerprint | A thief names a tick that nobody has reached, and is believed after 5 s |
| A director that is far behind stays silent | A thief who leads can hold every director back with a bad plan. Sim nodes send heartbeats whatever the plan |
| An archive stays silent from a failure until an upload arrives | One that has stood by since an old failure would be silent for as long as a false claim kept it waiting for ticks |

**Tests.** Those below, and `the_last_archive_that_reaches_a_shared_store_goes_on_filling_it`. `one_archive_that_has_the_store_again_is_enough_to_hold_back_a_false_claim` guards the other side. BK4 has been played again on real processes, and passes.

**Cost.** While a shared store is away for all, one archive's key is enough to make the log drop unstored history. The log cannot tell that from two archives that have lost the store. Likewise one director's key is enough while no sim node runs.

**Left.** With one of its kind dead, a director that hears only some sim nodes, or an archive that is cut off from a shard, still answers and cannot check.

## Two more who could not check

A later independent test found the same stop, with one director dead, if the second's machine could not run the show's rules, or if it had restarted and could hear sim nodes but not reach them.

The rule of 3 s is gone. A director that does not know yet now sends the question to the last sim node that it heard, and answers when that sends it back. One that cannot run the rules says nothing.
We first let any echo of the last 3 s count. A thief who asked every 3.5 s would then have found it silent every time.

An alarmed director still answers, since a thief who announces false footprints can cause an alarm. The tests are `a_director_that_cannot_confirm_a_checkpoint_holds_it_back_only_while_it_can_talk_with_a_sim_node` and `a_director_that_cannot_run_the_rules_holds_no_checkpoint_back`. It costs two messages for each question that comes too early.
