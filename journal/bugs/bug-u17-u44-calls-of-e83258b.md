# Bugs U17 and U44: around an upgrade from e83258b a retry acted twice, and an ended cue held again

**Found by** a reading of what the fixes of [202](bug-202-three-small-faults-of-the-tools.md), [106](bug-106-another-venue-under-a-used-key.md) and 135 had cost. That build was not run: the tests follow its source.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A steward's retry acted again | That build made a call's id from the token, and later ones from the name | When a director asks who a steward is, it also asks whether they made a call under the old id, and then uses that | `a_stewards_key_stays_the_same_across_an_upgrade_from_e83258b`, `a_steward_is_told_whether_a_call_is_their_own` |
| Another venue or set list under a used key was confirmed, and not made | That build recorded a few words of it, and no hash | Under such a record, only what is in force is confirmed | `another_venue_or_set_list_under_a_key_that_e83258b_has_recorded_is_not_confirmed` |
| A cue that the end of a set list had put out held again | `upgrade` applied the log's last entries by today's rule | A log of format 2 is read by that build's three rules for cues | `in_a_log_of_e83258b_it_does_as_that_build_did_and_delays_no_cue` |

**Rejected.** Both ids in each call, or the format in each entry: either changes a stored type. To take any equal call of that steward for the retry: it would swallow a second move to the same zone.

**Cost.** A new question between parts, and no more round trips. A true retry of such a venue or list gets 409 if that has been replaced or has ended since.
