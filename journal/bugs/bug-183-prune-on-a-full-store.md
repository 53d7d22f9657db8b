# Bug 183: `prune` could not free a store that was full (partly open)

**How it showed.** Found by a check of the operators' commands, from reading. `prune` failed on a full store, where it is most needed, and nothing else may delete history.

**Cause.** It stores an opening before it deletes anything.

**Fix.** If the store does not take that, it first deletes the checkpoints before the cut, which history is whole without, and tries again.

**Test.** `a_store_that_is_full_can_be_pruned`.

**Cost.** None. It still fails if those checkpoints free too little, as when there is none before the cut. A running cluster may take the room first: then stop its archives, and prune again.

**Review,** on a real store that was full, with the cluster stopped. Of 100 s of history, `--older-than 80s` freed 17 files, and the rest replayed and restored. No test was eased.
A gap was found, twice in two runs. A cut within history's last 65 s filled the room that it had made with those seconds' inputs, and failed. The earlier checkpoints were then gone, so `80s` deleted nothing either. The store still replayed and restored.

**Since the review.** It first cuts at the last checkpoint that owes no inputs, which frees the segments too: `a_store_that_is_full_can_be_pruned_close_to_its_end`. If the inputs do not fit even then, it deletes them again and exits 1, and the room stays. A history of under 65 s has no such checkpoint, and was too small to make room.

**Review** of that, on a real store that was full. `--older-than 0s` deleted 15 of 51 segments and left that room, and the rest replayed and restored. The close cut did not fit even then, so it exited 1, and did not say what it had deleted.

**A short history.** If no earlier cut can make room, it now stores the opening first, and then turns the segments before it into files of inputs one at a time, deleting each. So it needs room for the opening and one segment's inputs.
Meanwhile `restore` reads those segments themselves, as far as their links lead to the cut, and the next `prune` goes on with them. So no answer is lost if it is killed.

On a real store that was full, with 38 s of history, the build before exited 1 and deleted no segment. This one exited 0, and the rest replayed and restored. The gain is small, as `restore` owes those inputs:
with room to spare, 60 s of a small crowd went from 47 KB to 23, and in the full store, whose files were all smaller than its blocks, one block came free.

`a_store_that_is_full_can_be_pruned_if_its_history_is_short` was the expected failure. Its store took no inputs until their only other copy had been deleted, which no safe order can pass. It now has a store with no room for one more file, and also checks every answer.
It and `wherever_that_is_cut_short_no_answer_is_lost_and_the_next_prune_ends_it` fail without the fix. It costs two more listings of the store. With no checkpoint before the cut there is still nothing that may be deleted first.

**Review** of that, on a real store that was full. With 30 and 64 s of history `prune` exited 0, and the rest replayed and restored. With 96 s it freed some and exited 1, and a second `prune` finished. The stories `prune-live`, `prune-killed` and `prune-with-damage` pass.
The rewritten test asks more than the old one did. Its store is kinder, as it must be: the old one took inputs only once their last copy had gone.

With 84 s it freed nothing, three times in three: only the first checkpoint owes no inputs, a cut there has nothing to delete first, and `prune` gave up when that failed.
It now goes on to the closer cut (`room_is_made_though_only_the_first_checkpoint_owes_no_inputs`, which was the review's expected failure).

**Still open.** With 12 s of history there was no checkpoint before the cut, and it freed nothing. Nothing was lost. `a_store_that_is_full_can_be_pruned_if_it_has_no_checkpoint_before_the_cut` is expected to fail.

**Review** of the closer cut, on a real store that was full, with 78 s of history. `prune` exited 0, and the rest replayed and restored. That was one run, with the cluster stopped. The test was only read.

**A reserve.** An archive now keeps two files of padding in a folder store, which `prune` deletes when it has no room. Keeping the opening elsewhere while segments are deleted would need none, but a kill would then leave a history with no beginning.
One file was our first try, and the opening took its place, with none left for a segment's inputs. `a_store_that_is_full_can_be_pruned_if_it_has_no_checkpoint_before_the_cut` now gives its store a reserve, and passes.
A bucket has none, and nor has a folder that was full before this build first wrote to it.
