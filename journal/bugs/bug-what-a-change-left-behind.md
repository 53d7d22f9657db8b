# What a change undid, or left behind

**Who found them.** An independent test of the operator's tools found the first seven. The rest came from reading, and from `changes/every_write.rs`, which kills a change or fills its disk at each write, sync and rename in turn.

## A killed change undid later edits

**How it showed.** A `change` was killed after the vote. Later the operator replaced a stolen key, edited the file, and ran `change`. It put the stolen key and the old file back, and exited 0.

**Cause.** The next command finishes a killed one by copying its draft over the operator's files. It did not look whether that had been done, or whether they had been edited since.

**Fix.** A draft notes what it is to replace, and that it has been taken up. It is taken up once. A file that was edited before that is kept as `NAME.edited`, and the command names it and exits 2. `keys` first finishes a draft, as `change` does.
Merging was rejected: an edit of the old file says that the old number of shards is wanted.

**Tests.** `what_is_edited_after_a_draft_has_been_taken_up_stays`, and `what_is_edited_before_that_is_kept_beside_it_and_named`.

**Cost.** `keys` is refused while a change runs or is undecided.

## A spare that was off never worked again

**How it showed.** It came back with the file and keys of the generation before. When a machine died, nothing replaced it.

**Cause.** A machine with no part was passed over if it did not answer.

**Fix.** A spare must answer. **Test:** `a_spare_that_is_off_is_not_left_behind`. **Cost:** a dead spare must be taken out of the file before a change.

## A spare gave a replica a port that was taken

**How it showed.** A change with no stop had put a sim node on the spare. The replica that later moved there could never listen.

**Cause.** The thread that fills vacancies kept the file with which its supervisor had started.

**Fix.** It goes by the supervisor's present file. **Test:** `a_roster_goes_by_the_file_that_a_change_has_given_its_machine`. **Cost:** none.

## Under `up`, replaced keys stopped the show

**How it showed.** After `keys --replace`, `change` said that all was well and restarted nothing. The named parts were shut out, and with two replicas of a group no tick was final.

**Cause.** `change` compares the operator's `authority.pem` with each machine's. Under `up` they are one file, which the running parts read too. So it was on machines whose bundles had been copied first.

**Fix.** A supervisor starts a part again once its own machine shuts out the key that it started with, and has its new one.
To have `change` notice and switch was rejected: by then the parts are shut out, and a switch needs a show that runs.

**Test.** `under_up_parts_whose_keys_are_replaced_start_again_with_them`. **Cost:** a supervisor reads `authority.pem` each second.

## `--to` could not leave a machine out

**How it showed.** A machine that the edited copy left out was sent a key of the new authority, and was put back in the file.

**Cause.** The supervisors of the present file were added to those of the copy, so that a machine which loses its parts is told.

**Fix.** The copy is taken as it is written. **Test:** `a_machine_that_an_edited_copy_leaves_out_is_not_in_the_change`. **Cost:** to retire a machine in good order, its line goes after its parts.

## A supervisor died of SIGPIPE as it became its next program

**How it showed.** A machine that had been cut off at the end of a switch learned the outcome, ended its parts, and died. The venue waited for it. With `execve` delayed by a second, 2 switches of 8 did so.

**Cause.** The standard library's `exec` first sets SIGPIPE back to its default. The supervisor's other threads were still answering callers who had gone.

**Fix.** It calls `execve` itself. To write without raising the signal was rejected: every writer, in every library, would have to.

**Test.** `a_broken_pipe_does_not_kill_a_supervisor_that_is_becoming_its_next_program`. **Cost:** none.

## A moved part's name could not be used again

**How it showed.** `repair` had moved a gate, and a change had removed it. A new gate of that name was refused by every peer, and a second `change` said that all was well.

**Cause.** A running part never forgets a move, which is what keeps the old process out.

**Fix.** Such a change takes a switch, after which parts know only the file's moves. To have running parts forget was rejected, as it weakens that rule for a rare case.

**Test.** `a_new_part_with_the_name_of_one_that_was_moved_takes_a_switch`. **Cost:** a stop, which another name avoids.

## A kill or a full disk at each write

After each, all disks were of one generation, and the operator's file agreed. At the end of a run that passed, history held exactly the accepted inputs.

| Struck | Writes tried | Outcome |
|---|---|---|
| A supervisor is killed | All of about 245 | Passed |
| Its disk fills | All of about 240, in three runs | The empty folder below. After the vote the venue waits until that machine has room, as it does for one that has died |
| The command is killed, or its disk fills | Of about 430, every fourth, and every second from the 250th on | Passed, once [switches in a row](bug-w1-w2-changes-that-failed-now-and-then.md) were mended |

Renames that `tempfile` makes are not struck, but the syncs on either side are. Power cuts were not tried.

## Smaller ones

| Fault | Now | Test |
|---|---|---|
| Bringing bundles up to date removed all their keys first, though a machine may be starting from one just then | A key is replaced in one step, if it differs | `a_bundle_lacks_no_key_while_it_is_brought_up_to_date` |
| A machine whose disk filled as it opened a change kept an empty `change/staged` | It is removed | `a_machine_whose_disk_fills_at_any_write_loses_nothing` |
| If the operator's disk filled after the vote, the command said only "No space left on device" | It says that the cluster has been changed, and what to do | None checks the words |
| The name of the draft's folder was not synced, so a power cut might take a new authority's only key | It is | None |

## An edit while the command asked "Go on?"

An independent test of these fixes edited the file while the question stood. The change then overwrote that, with no copy and no word, as the draft took the edited file for the original.
The files are now hashed when the change is planned, and it is refused if they differ when it begins: `an_edit_after_the_plan_was_made_calls_the_change_off`. That costs nothing.
