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

**Review.** A review found two ways in for a dropped key, and both are closed.

- For up to 880 ms after the answer, a gate that had just been cut off still let it resume or stand by. The answer to new keys now waits a second, until every older lease has ended. That is its cost: `operate ticket-keys` and `revoke` take a second longer.
  The test is `new_ticket_keys_are_confirmed_only_when_no_gate_can_have_a_lease_on_the_old`.
- A resume that was checked under the last of a lease waited for the log for as long as its hello was repeated, and was seated however late the gate came back. Now whoever waits for the log is checked again when the keys change,
  and also if the log admits them while the gate has no lease. The test is `a_resume_that_waits_for_the_log_through_a_rotation_is_judged_by_the_new_keys`.

Each test fails without its fix. By reading, no newcomer passes closed doors, as every new session takes a commit.
