# Bug 137: one rotten opening ended `prune` and `replay` for good

**How it showed.** Found by a check of the operators' commands. After a bit had rotted in an opening, it followed the remedy: `claim`, `upgrade --anew`, `prune`. The last failed, and so did `replay --from` a tick of the new generation.

**Cause.** Both begin by listing the generations, which failed if any opening could not be read.

**Fix.** The list ends at a rotten opening. `replay` fails only if it is to begin before that, and `prune` only if no later generation has a checkpoint to cut at.

**Test.** `a_later_generation_replays_and_is_pruned_though_an_earlier_opening_has_rotted`.

**Cost.** None.

**Review.** The case that showed it now passes. A review read the change, and found nothing.
