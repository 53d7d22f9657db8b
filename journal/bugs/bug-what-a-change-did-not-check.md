# What `change` did not check before it acted

**Who found it.** An independent test of the operator's tools. It showed the first four on real processes, and gave the last two as leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A switch went through while the bucket refused writes. Once each archive's folder had been replaced, confirmed history was in no live folder | Only the claim was read. A switch moves the backlog from the log to the archives' outboxes | It waits until the log says that the store has the tick that was final when it asked | `no_switch_is_made_while_the_store_can_be_read_but_takes_no_history` |
| A spare with no line in `[supervisors]` kept its old file and keys, and repaired nothing | Only machines with parts needed a line | Refused | `a_spare_that_is_off_is_not_left_behind` |
| The only sim node was moved "with no stop", and ticks were 3 to 5 s late. Removing it stopped the show | Only restarted parts needed a stand-in | A switch, unless the parts that stay can carry the show. Removing the last is refused | `parts_that_leave_none_of_their_kind_in_place_take_a_switch`, `the_last_sim_node_is_not_removed` |
| An only archive was moved away from its store | The rule that most must stay held only for several hosts | It holds for any store beside the file | `an_only_archive_moves_only_if_its_store_is_elsewhere` |
| An archive could leave while the others' copies were still filling | Machines were counted, and not their files | It waits until those that stay lack nothing | `a_copy_that_stays_must_be_whole_and_is_waited_for` |
| Under `quayside-machine@`, `install-certificate` started a second unit, found the old gate ready, and exited 0 | It knew only `quayside-gate@` | It installs the files, says what to restart, and exits 1 | `the_hook_starts_no_second_gate_beside_a_machines_unit_and_says_what_is_left_to_do` |

**Not chosen.** Refusing when an archive reports the store as away. That comes 10 s late, and a slow disk sets it off.

**Cost.** A switch begins about 2 s later, and 6 s more if an archive leaves its copy behind. Ticks run meanwhile. Either wait takes a minute to refuse.

## An emptied archive fetched no outbox

A store that failed after the check still left the opening and the last seconds in the outboxes alone, as did an `upgrade`. To replace the folders one at a time lost them.

**Fix.** An archive offers its outbox twice a second until the log says that history has passed the opening. One that has none fetches it, file by file, into another folder, and renames that when the opening has come.
It takes one only while the log's history ends at that opening, and only if the opening has the link that the log names.

**Not chosen.** The exchange between own copies fetches the newest file first, so half an outbox would have had its opening and lacked its segments. It also runs on the thread that a hung store blocks.
To keep the files in the new log would have changed a stored format.

**Cost.** Three new messages, so the inner protocol is 11. Until the store has a generation's opening, a stolen archive's key can give an emptied archive false files of earlier ticks. `status` does not show a fetch that is under way.

**Tests.** `the_last_ticks_before_a_switch_outlive_each_archives_folder_while_the_store_is_away` on real processes, and `an_outbox_outlives_the_loss_of_each_archives_folder_in_turn_while_the_store_is_away`.

## A copy was taken for whole

An archive knew what it lacked only from the others' offers. One that heard none said that it lacked nothing.

**Fix.** Each archive that stays must also say that it [covers](bug-operator-3-no-spare-for-a-lone-archive.md#one-rule-for-both) each that leaves.

**Cost.** An earlier build does not say so. Such a cluster must change its program before an archive leaves its copy.

**Tests.** `an_archive_that_hears_no_other_covers_none_once_history_has_gone_on`, `a_copy_that_knows_of_nothing_that_it_lacks_is_not_whole_for_that`.
