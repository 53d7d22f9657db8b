# Bug 141: a part that was moved from a copy of the cluster stopped the live control group

**How it showed.** Found by a review, from reading, and then shown in virtual time. A cluster is copied and the copy is run. A gate of the copy, still running, then reaches the live control group, which has not started since. One pull stopped that group until it was restarted.

**Cause.** The copy has the secret with which [receipts](bug-22-most-disks-are-old.md) are made, so the gate's receipt was true, and of an entry that the live log lacked. Its hello passed, as its chain of starts was the live one and one more.

**Fix.** A receipt names the last start before its entry, and is good only in its own cluster. A copy logs a start of its own before it gives any. A group that is under way stops only for a receipt whose start is in its own chain.
For any other that goes beyond its chain the leader logs a new start. The two chains have then forked, and every part refuses the stranger.

Had the group's disks gone back, it would have logged a start on going on, and the part could not have reached it. Until it has gone on it cannot tell, and stops, and says what to do in either case.

**Test.** `a_gate_or_an_archives_folder_from_a_copy_does_not_stop_a_show_and_is_refused_from_then_on`.

**Cost.** 10 bytes in each pull and update. Between an election and the new leader's first entry, updates have no receipt.

**Review.** On real processes, once: a snapshot of a running cluster was run, and its archive's folder was put in the live one. The leader logged a new start, that archive ended with exit code 2, and the show went on, also after a power cut. A gate of a copy was not tried.
