# Bug 165: after a close `prune`, `restore` forgets the answers from before the cut (open)

**How it showed.** Found by a fixer, once, in the story `prune-killed` on a busy computer. `prune --older-than 1s` had cut after tick 1500 of 1560. After `restore`, an input of tick 1500 that had been accepted 17 s before was told `TooOldToTell`. It had no second effect.

**Cause.** `restore` takes the answers from the last 65 s of segments, and `prune` has deleted those.

**Not tried yet.** Store the accepted inputs of the 65 s before the cut behind the prune's opening, carry an earlier cut's over, and read them in `earlier_entries`. There is no expected failure for it either.
