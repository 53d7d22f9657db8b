# M6: after `prune`, one rotten byte cost the whole backup

**Found by** an independent test.

**How it showed.** All of a stopped show was older than the age, so `prune` left one checkpoint. With a byte of that changed, `restore` could restore nothing.

**Cause.** Any other checkpoint can be computed again from an earlier one. That of a cut cannot.

**Fix.** `prune` keeps a double of it, which `restore` reads. To cut one checkpoint earlier was the other way, but an idle venue stores one an hour, so history would have outlived its age by that much.

**Test.** `the_only_checkpoint_that_a_prune_leaves_is_read_from_its_double_if_it_is_lost`.

**Cost.** One more checkpoint in a pruned store.
