# Bug 166: `claim` gave a copy a store that held another course

**How it showed.** Found by a check of the fixes to history. A backup was tried out on an empty store until it had outrun production, was then started with production's store, and `claim` was run. It exited 0. `restore` then gave a world without production's last ban.

**Cause.** Another cluster's store was refused only if it went further than this one's history. A shorter one was taken to have lost its tail.

**Fix.** The receipt of the store's last sound segment names the last start of the cluster that wrote it. `claim` refuses unless this cluster has had that start too.

**Test.** `a_copy_of_a_stopped_cluster_cannot_claim_the_store_in_which_that_has_gone_on`.

**What failed.** A cluster remembers 32 starts, and at first one that it had forgotten was refused too. A check of the fix showed that a sound cluster which had been moved could then never get its store.
Such a start is now not held against it: `a_moved_cluster_gets_its_store_however_often_…`.

**Cost.** One more read of the store.

**Review.** The case that showed it is now refused. A moved cluster got its store after 5 starts, and after an `upgrade` from e83258b. After 33 it did not, as told above. With that cured it does after 31, 32 and 33, and after 33 in an empty venue before the move.
The tests of stores now write receipts, and none of their assertions changed.
A gap is left, as on 749d659: only a segment of this generation is checked. A world was restored, its predecessor went on to store a ban, and the restored one was then given that store. `claim` exited 0,
and `replay --calls` and `restore` passed over the ban. Only the first `restore` had said that later ticks were lost.

**Second fix.** That was left, and so were a copy of a running cluster, which shares its last start, segments of e83258b, which have no receipt, and a copy that has forgotten its starts. In each the store looks like one that has only lost its tail.
But a store that was another's and has also lost its tail is rare, so `claim` now refuses in doubt, and `--same-history` is the operator's word. If the store ends just where the cluster's history does, the two links must be equal.
The check of starts now also holds for a cluster that has the claim's own name.

Tests: `a_copy_of_a_running_cluster_cannot_claim_the_store_in_which_that_has_gone_on` and the three after it. The first two were expected failures.
It costs the flag after a move in which the store lost its tail, and in [bug 131's case](bug-131-an-outbox-writes-to-a-claimed-store.md).

**What that left.** A snapshot of a running cluster's machines has both its name and its last start. To refuse that would be to refuse every store that has been rolled back, which is what `claim` is most often for.
The control group stops for such a store's receipt only while its log reaches back that far.

**Review** of the second fix. On real processes `claim` refuses both the trial and the restored world that showed the bug, and a moved cluster gets its store after 5 starts with no flag. The stories `claim`, `moved-folders` and `backup-is-tried-out` pass.
The copy of a running cluster was only read. One case of an older test, a moved cluster whose store has lost its tail, now gives the operator's word. Its assertions are as they were.

**Third fix.** The two differ in one thing: a store that was rolled back ends with a file that this cluster wrote. So each archive keeps the links of the segments that it stores, for six days, in the file `links` in its folder.
If the store has this cluster's name and ends early, `claim` asks the archives for the link of its last sound segment. If none has it, that is a doubt like the others, and takes `--same-history`.

A relative: a snapshot may rightly be given the store before its original has added anything. The claim has the name of both, so the original went on to write into the ticks that it had excused. Now no archive stores a segment from before the end of those.

`a_snapshot_of_a_running_cluster_cannot_claim_the_store_in_which_that_has_gone_on` passes unchanged, and the two tests after it are new. It and the first of those fail without the fix.
On real processes a running cluster's folders were copied, and later put back inside the same folders, so that they kept their identity. That copy outran the original on an empty store. `claim` then gave it the original's store with the build before, and refused with this one.
The story `store-rots` rolls a store back, and its `claim` still needs no flag.

It costs a write of 16 bytes for each segment, which is not synced, and a file of up to 4 MB. A store that was rolled back needs the flag if the archive that wrote its last segment is down, has lost its folder or ran an earlier build, or if that is over six days ago.

**Review** of the third fix, on real processes. The snapshot was refused in two runs of two, once by the new rule and once by an older one, which also refused it in the one run with the build before. One that had rightly been given the store kept its original out, which stopped for the store's receipt.
Stores that were put back from a backup needed no flag: plain, idle, pruned, emptied, twice in a row, and of an upgraded world of e83258b. One that f0d449a had written, and one whose archive had lost its folder, needed it, as the cost says.
Each then went on through a restart, an `upgrade` and a `restore`. The stories `claim`, `claim-of-another-store` and `store-rots` pass. An original that runs all the while was not tried.
