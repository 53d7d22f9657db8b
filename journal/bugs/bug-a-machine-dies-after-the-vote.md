# The venue waits for a machine that dies just after a switch's vote

**Found by** a review of `change`. It is open.

**How it shows.** The other two machines switch, and their new replicas log that they wait for the third. So they do if its disk is too full to put the new files in place.

**Cause.** Every replica of the new generation starts at once, so none is trusted, and each needs all the others as witnesses. It is [bug 45](bug-45-one-down-and-one-restarts.md)'s wait.

**Why it is not mended.** A replica cannot trust a disk for holding only the opening, as a disk that has gone back to the opening holds the same. If B and C had committed, B's disk went back and C died, A and B would go on without those entries.
The supervisor that has just put the disk in place does know better. To hand that on is a new way to become trusted, and so a change to consensus that the model checker has not tried.

**Test.** `so_it_does_though_a_machine_dies_just_after_the_switchs_vote` is expected to fail.
