# An upgraded cluster forked its history from itself

**How it showed.** On a busy machine the audit's `generations-in-a-row` failed: `upgrade --anew` said that the folders were copies, whose history was in a branch. Nothing had been copied.

**How we knew.** All three archives of generation 5 had opened the same branch within 4 ms, at their first look, "after tick 180". So it was no race among them. Generation 5 opens after tick 1200, and 180 is where generation 1's stored history had ended.
Only an outbox that begins there can name that tick. But generation 4 had the claim, so one of its archives had delivered those files.

**Cause.** `upgrade` carries whatever is in the old archives' outboxes into the new ones, as it may not have been delivered. An archive then took its outbox for one unbroken run from its first file.
Any stored file after that one which the outbox lacked counted as another course's. Two things leave such a gap:

| What is left | Why there is a gap |
|---|---|
| Part of an outbox | The archive was killed while it deleted the files, one by one |
| A whole outbox | The archive was down all through a generation, which stored segments. This needs no luck |

The audit keeps no disks, so that it was the first is inferred: generation 4 ran for three ticks, and stored no segment. With each laid out by hand, real processes gave the audit's words, and history went to a branch that was not live.

| Option | |
|---|---|
| Delete an outbox in one step, by a rename | It does nothing for an archive that was down |
| `upgrade` carries only what the store lacks | It sees one machine's copy, and another may lack more |
| **An outbox is placed by its last unbroken run** | Chosen. The hash of the file that this run follows stands for all history before, so leftovers can add nothing to the question |

Leftovers are still written where the store lacks them, and one that differs from a stored file still makes a fork. They can now lie before a trial's fork, so a cluster that is not admitted writes none into its parent's branch.

**Tests.** `an_upgrade_opens_no_branch_whichever_stored_files_were_left_in_the_old_outboxes` tries all 32 subsets of five files. Two more hold that a trial adds nothing to the live line, and that old disks still open a rival branch.
The search of `crates/history` could not have found it: its model does not have the server's outboxes.

**A wrong guess.** We first suspected an archive that had yet to hear of its cluster's last start, for which `Places::may_be_behind` gives one look's grace. That was added for a failure like this one, from an inferred cause.
It is not on this path. Its test shows a real case, but it was a grace and no rule: an archive that was behind for two looks opened a branch (J6).
It is now a rule. A start that is in a stored file was logged before the archive saw that file. So the archive branches only once it has a cluster state that has archived a tick from after that moment, and still lacks the start.
The test now hears a replica that is behind for nine looks. A cluster that has stopped over the fork opens its branch by another way, `note_fork`.

**Found by reading.** An archive asked what the store lacked, and then listed it. If another delivered and stored a segment in between, that segment looked foreign. It now lists first. No test strikes between the two.
