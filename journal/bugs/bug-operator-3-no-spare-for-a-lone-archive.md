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

Nobody can tell what a silent machine holds. So a spare now takes a lone archive only if the store is shared, and otherwise that is left to `repair`. The second test above has both kinds of store.

**What is left,** by reading. An archive that comes along with its machine's replica is moved with no such check.
