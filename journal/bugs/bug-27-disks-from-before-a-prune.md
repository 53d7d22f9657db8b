# Bug 27: disks from before a prune archived where no reader looks

**How it showed.** The disks were put back to before a prune. `status` spoke of a hole, and the operator ran `claim`. Shows were then stored before the pruned history's
beginning, no hole was told, and the next `prune` deleted them, however young.

**Cause.** `claim` checked nothing if the last claim was this cluster's own, and an archive that had been excused a hole wrote without looking further.

**Fix.** `claim` refuses a store whose history begins after the cluster's ends. An archive that does not find the file that it follows refuses a store that begins, or goes on,
after its upload. So an earlier claim excuses nothing either. `upgrade` asks the same, in `archive/course.rs`.

**Test.** `a_cluster_that_was_put_back_to_before_a_prune_or_a_hole_stays_refused_whatever_is_claimed`.

**Cost.** Two more listings of the store, only when that file is not found.

**Review.** Read only: idle spans, two archives at once, and stores on each machine. A second review read `claim` and `prune` again, and found nothing here, but [bug 107](bug-107-rot-that-status-did-not-tell.md) beside it.
