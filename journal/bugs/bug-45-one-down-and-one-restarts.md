# Bug 45: one replica was down and another restarted, and the venue stopped (partly open)

**How it showed.** Two of three replicas ran, on sound disks, and waited until the third was back. So did a cluster after a power cut in which one machine did not boot.

**Cause.** A replica that starts may have an old disk, and needed both others as witnesses: its last promises might have gone to the missing one alone.

**Fix.** Rule 8 of [recovery](../../docs/recovery.md). Two replicas that both miss the third *evict* it in the crash vector, so that it counts for nothing until it has recovered again. Once one of them holds all that the other had by then, it is witness
enough for that other, however often that restarts and with whatever disk.

**What failed.** The model broke the first rule, with two evictions and three restarts. A replica that recovers with one witness outranks only those of its past incarnations that this witness knew. One that only the evicted replica had met could outrank the living,
and be the evicted one's witness. So a witness that is not trusted now counts only once both others have named it.

**Checked.** The model evicts anybody at any step. It visits every state with one eviction and any restart amid an election (16 million), with two evictions and any three restarts (20 million), and with an eviction, a restart and a delayed message (8 million).
The adversary evicts at random too. With the comparison of logs left out, the model loses an entry.

**Cost.** An evicted replica needs both others to come back. One that had died needed them anyway, so it is evicted after a third of a second of refused connections. One that is paused or cut off did not: it could have taken the place of a second that died.
No rule gives both. If the third may go on with X alone, then Y, which cannot tell that it has not, is no witness for X. So mere silence is borne for 10 s, and after a longer pause or cut the third no longer stands in for another
until it has met both. Three fields were added to the replicas' statuses.

**Second fix.** A second look at the proof below found that it did not cover all that was left. An eviction was only in memory, so a machine that had been lost for a day still stopped the venue at the next power cut, or restart of both others. Now it is on the disks too (rule 10).
The model, with disks that go back to an eviction, shows that a witness must sync its end before the evicted replica comes back. That is its cost: one more write before a replica returns. It also takes a key in each write, and a field in statuses.
The model broke the first form of this rule too: an old disk's eviction, which had ended and was not yet wiped, came alive again with the next eviction. Now one that has ended stays so.
Tests: `two_machines_of_three_go_on_after_a_power_cut_if_the_third_had_died_before_it`, and the one after it.

**What is left.** A machine that is lost in the same power cut, or less than 10 s before the restart. No fix exists while a disk may be old. Let A and B boot with equal logs. Either nothing is lost, or B and the missing C had committed more, and B's disk has
gone back, which P10 says is survived. A and B see the same in both cases, and the other groups' marks may lag. So they must wait. `status` now says that an empty replica can take C's place, which is the operator's word that no other disk is old.

A clean stop does not help by itself. If C leaves a third of a second before the others, it is evicted. If all three are told to leave at once, A's stop says nothing of what B and C still committed, and a backup of B may have a clean stop too.
Any rule by which every pair may go on from a common stop lets B and C do so unknown to A, and then B go back to it. Gates and the store lag behind the log, so they can show that something is missing, but never that nothing is.

**Tests.** `two_replicas_of_three_go_on_though_either_restarts_after_the_third_has_died` and those after it in `log::tests::old_disks`. Expected to fail are `after_a_power_cut_the_venue_goes_on_though_one_machine_does_not_boot` and the one after it.

**Review.** Without evictions two of its tests fail. The model's usual tests, and the adversary on new seeds in groups of three and five, found nothing. Nor did 150 seeds of a new storm whose faults last long enough for evictions, and in which
the evicted return while others are down or old: `a_group_of_three_gives_no_wrong_answer_as_its_replicas_are_evicted_and_return`. By reading, one more cost: while the link between a trusted replica and a restarted one is broken, the third cannot recover from a restart either.

On real processes the players' story once ended with an input unanswered. A far client had every input refused as late on a busy computer, and made its last again every 0.7 s. The latest was sent 23 ms before the tape ended.
The audit's lines now let no new input through while it waits for the last answers.

**Review** of the second fix. A leader whose disk filled as the third replica died kept that one out for good, for an eviction that it had never been able to write. Now one that no write has had is forgotten at once:
`a_replica_that_was_evicted_comes_back_beside_one_whose_disk_was_full_all_the_while`. If the disk filled after the eviction was on it, the two sound replicas still waited for room.

**Third fix.** An eviction in the log counts only while the file `may-evict` is beside it. A replica whose write is refused ends its eviction by deleting that, which needs no room. The file is made again only after a write with a new eviction,
so an old one never comes alive. In the model a replica may now end an eviction on its disk and sync nothing else. It costs two more syncs at a log's first eviction.
Tests: `a_replica_that_was_evicted_comes_back_beside_one_whose_disk_has_filled_since`, and `an_eviction_is_ended_without_a_write_stays_so_and_the_next_one_counts`.

**Review** of the third fix, on real processes. A control replica was killed, another's real disk was then filled until a write failed, and the first was started. The file was deleted, ticks were final again within 1.4 s, and every ban outlived a power cut.
Without the fix the venue still waited after 25 s.

**What failed, once every answer had a mark.** Since [bug 22's fifth fix](bug-22-most-disks-are-old.md) no answer and no seal leaves before another group's disk knows of it, so the marks no longer lag. We let two of three go on if one's log reaches the mark.
The expected failure then passed. But the other group is on the same machines. If A was behind, B's machine went back in both groups, and C is lost, the two went on and a sealed tick's inputs changed. That is one old disk in each group, which P10 says is survived.
So it was not kept, and `two_machines_do_not_go_on_by_the_marks_alone_as_one_may_have_gone_back_in_both_groups` holds that case.

Nor is it safe [where the groups share no machines](../repair-with-nobody-there.md#going-on-after-a-power-cut-by-the-marks).
