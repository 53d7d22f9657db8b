# Bug 19: a gate that missed a rotation of the ticket key

**How it showed.** A gate was cut off or paused while the key was rotated. When it came back, spectators with the stolen key got in there, and fans with the new key were told `BadTicket`.
Once, spectators passed closed doors there too.

**Cause.** The gate's lease covered only bans. Keys came with the cluster state, by another way and later. And tickets were judged with no lease at all: only the welcome waited.

**Fix.** Each answer on which the lease rests carries the keys, so a gate that has a lease has them. With no lease a good ticket waits (`sessions::doubts`), and is checked again if the keys change.
A ticket that no known key has signed is refused only after a question that was asked since it came, so a new key is never refused, not even in the 880 ms in which a lease runs out.
The control leader checks its waiting joiners again when the keys change, and tells of a bad ticket only after a commit has shown that it still leads (with bug 66).
Closed doors are no longer a gate's to judge: the log decides about spectators too (bug 54).

**Tests.** `gate::tests::keys`, and the operators' story `rotated-key-at-a-stale-gate`.

**Cost.** A forged ticket is refused one question later, and strangers can double how often a gate asks. A gate with no lease no longer seats anyone ahead of their welcome, which adds one question to the log when it is back. The inner protocol changes.

**What is left.** For up to 880 ms, as with a ban, a gate that has just been cut off lets a dropped key stand by, or resume a session that the log already has.
