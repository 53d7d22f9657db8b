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

**What is left.** A store that fails after the check, or that refuses writes while an idle venue has nothing to write, still leaves the opening and the last
seconds in the outboxes alone. That is the same open bug as with `upgrade`: an empty archive fetches no outbox.
An archive that hears the replicas but no other archive says that its copy lacks nothing.
