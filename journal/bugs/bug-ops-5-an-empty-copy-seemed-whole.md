# An empty copy of the history seemed whole

**Found by** an independent test of the operator's tools. A script replaced each archive's disk in turn, and waited for `status` in between. That exited 0 within a second, and all history was lost in 3 of 3 long runs.

**Cause.** An archive began by saying that it lacked no file, and learnt better only from another's offer, which comes every 2 s. Nor did that count include files younger than 10 s.

**Fix.** From the moment that its monitor opens, an archive lists all others in `copy_awaits`. One leaves the list when it has made an offer, and the copy lacks none of those files up to the tick that was kept or archived at the start.
`status` names a problem while an awaited archive runs, or none has been heard, unless the copy is known to cover it.

**Not chosen.** `copy_covers` alone would make `status` flicker, as it ceases whenever a segment is on its way. To await dead archives too would keep it at 1 for as long as one is down. A fixed wait is wrong for an archive that is cut off.

**Cost.** After any restart of an archive with its own copy, `status` exits 1 for up to 2 s. The show waits for nothing. `/readyz` does not tell of the copy, as before.

**Tests.** `a_replaced_disk_is_never_said_to_be_level_before_it_has_the_old_history`, `an_empty_copy_has_not_caught_up_while_it_hears_no_other_or_lacks_even_young_files`, `a_copy_is_not_taken_for_whole_until_it_has_caught_up_with_those_that_run`.
