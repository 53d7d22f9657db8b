# A prune could not pass a hole

**Found by** [a test of small disks](../history-leaves-room.md#a-short-copy-with-a-hole).

**How it showed.** A copy that had missed some segments could be pruned only up to the hole, or at another copy's cut. If no other had one, its disk filled. `prune` failed in the same way on any store that had lost an old segment.

**Cause.** A cut's opening was added up from every segment since the last opening.

**Fix.** Where a segment is lost or rotten, the reading goes on from the next checkpoint that has a sound register and is followed by a segment. `restore` trusts the same register in the same case.
That segment names the link which the cut needs. The two objections of the earlier page are met so:

| | |
|---|---|
| The hole may hide a generation's opening | The checkpoint must be of the stretch's own generation. Otherwise the prune fails, as before |
| No checkpoint has the lots' assignment | Only the console's recording reads a cut's. It is left empty unless a later segment sets it, so the console names no nodes until the next reassignment |

The rules of age are as they were: all that was read before the hole must be old enough, and so must the checkpoint after it. A fork is never passed.

**A wrong guess:** that such a cut is the one that a whole copy makes. The first test's history had no assignment. With one, the two cuts differ, and a store that was given the other's called that a fork.
Two cuts are now compared without their assignments: `a_cut_that_a_hole_has_left_without_the_lots_nodes_is_no_fork_of_a_whole_copys`.

**Rejected.** Keeping the last assignment from before the hole, which may be wrong.

**Tests.** `a_copy_with_a_hole_is_pruned_beyond_it_with_no_other_copys_cut` was expected to fail, and passes. `a_cut_beyond_holes_is_the_one_that_a_whole_copy_makes` compares the openings for five sets of holes, and `a_hole_makes_no_young_history_go` holds the age.

**Left.** A copy whose hole hides an opening still needs another copy's cut, or that opening. It has not been played on real processes.
