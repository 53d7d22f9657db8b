# Bug 183: `prune` could not free a store that was full

**How it showed.** Found by a tester of the operators' commands, from reading. `prune` failed on a full store, where it is most needed, and nothing else may delete history.

**Cause.** It stores an opening before it deletes anything.

**Fix.** If the store does not take that, it first deletes the checkpoints before the cut, which history is whole without, and tries again.

**Test.** `a_store_that_is_full_can_be_pruned`.

**Cost.** None. It still fails if those checkpoints free too little, as when there is none before the cut. A running cluster may take the room first: then stop its archives, and prune again.

**Review,** on a real store that was full, with the cluster stopped. Of 100 s of history, `--older-than 80s` freed 17 files, and the rest replayed and restored. No test was eased.
A gap was found, twice in two runs. A cut within history's last 65 s filled the room that it had made with those seconds' inputs, and failed. The earlier checkpoints were then gone, so `80s` deleted nothing either. The store still replayed and restored.

**Since the review.** It first cuts at the last checkpoint that owes no inputs, which frees the segments too: `so_it_can_close_to_its_end`. If the inputs do not fit even then, it deletes them again and exits 1, and the room stays. A history of under 65 s has no such checkpoint, and is too small to make room.

**Review** of that, on a real store that was full. `--older-than 0s` deleted 15 of 51 segments and left that room, and the rest replayed and restored. The close cut did not fit even then, so it exited 1, and did not say what it had deleted.

**Still open.** For a history of under 65 s, `and_if_its_history_is_short` is expected to fail.
