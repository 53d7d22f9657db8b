# No spare took over an archive whose machine had no replica

**Found.** By an independent test of the operator's tools. With 12 hosts and a spare, an archive's machine died, and the spare ran nothing.

**Cause.** Only a replica could be vacant. Archives and directors moved only along with one.

**Fix.** Each control replica's `/moves` names the directors and archives that have not asked it the time for 10 s. A spare takes one that most of them name, and that does not answer the spare either. It takes no archive in this way while most are silent, as it could not fetch all history.

**Not taken.** To go by the spare's own view alone would let one that cannot reach an archive's monitor depose a healthy archive.

**Cost.** A lock and a look-up for each question of the time.

**Tests.** `a_spare_takes_over_an_archive_and_a_director_whose_machine_has_no_replica`, and `a_spare_takes_a_lone_director_or_archive_only_on_a_majoritys_word_and_if_the_others_have_the_history`.

## The fix stranded a restored history

An independent test of the fix restored a world with the default store. `history` goes to one archive's machine, and that one started 70 s late. The spare deposed it, no live archive had any restored segment, and `status` exited 0.
We had assumed that any majority of archives has all history, which is not so until the others have fetched it.

We then reasoned that nobody can tell what a silent machine holds, and let a spare take a lone archive only if the store is shared. That left two bugs: no spare took a lone archive with its own copy,
and one that came along with its machine's replica was moved with no check.

## One rule for both

It need not be known what the silent machine holds, if a running one lacks nothing. An archive *covers* another if its own copy is unbroken up to where the log says that history ends, and either

- it is so from the beginning, but for what it has pruned and losses that an operator has accepted, or
- the other's last offer went past its last hole, and had nothing to put in any.

A spare moves an archive with its own copy only if a running archive covers it, with a replica or without. One that must stay behind is taken later, once it is covered.

**Not chosen.** Offers alone are forgotten in a restart. Wholeness alone would leave every world that was restored without its earlier history with no spares.

**Cost.** A copy is listed again after each gap of idle ticks, so about once a minute in a quiet venue. Archives that share one host's folder are never moved by a spare.
A copy that has been pruned covers one that has kept more, whose older files then stay on its disk alone.

**Tests.** `a_spare_takes_over_an_archive_that_keeps_its_own_copy` on real processes, `an_archive_with_its_own_copy_is_taken_over_just_if_another_covers_it_with_a_replica_or_without`,
`the_only_copy_of_a_restored_history_is_covered_by_no_other_until_they_have_fetched_it` and `a_copy_is_unbroken_only_as_far_back_as_it_has_fetched`.
