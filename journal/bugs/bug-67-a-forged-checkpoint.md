# Bug 67: a stolen archive's key passed off a wrong checkpoint

**How it showed.** A lane started from a checkpoint in which two bodies had been moved by 70 and 100 m.

**Cause.** Lanes and archives checked bodies against a sum of hashes that can be run backwards, so eight bytes of any body could make up the difference.

**Fix.** In the tick of a checkpoint each lane also reports the SHA-256 of its bodies, and two machines must agree on it. The hashes are logged with the kept checkpoint, and a new
generation's with its opening. Lanes check them. So do archives, or a thief could fill the honest ones with bodies that no lane would take.

**Tests.** `a_lane_does_not_start_from_a_checkpoint_that_an_archive_has_forged`, and `an_archive_does_not_take_forged_bodies_from_another_before_or_after_it_knows_the_checkpoint`.

**Cost.** Each lane hashes its lot once a second, 84 KB for 1,500 bodies, and the control log grows by 33 bytes a lot in that time. The cluster state and two messages have a new field. History's format is the same.

**Review.** No gap was found in what lanes and archives take from each other. But `upgrade` took the latest checkpoint in any archive's folder and checked nothing, so one robbed machine could move every body.
It now goes on from the kept checkpoint, with bodies that have the log's sums and hashes. Logs of e83258b have no hashes, so copies that differ are put to the vote. A later checkpoint counts only if the kept one is lost
and most archives have the same. The test is `upgrade_takes_no_bodies_from_an_archive_that_are_not_those_of_the_log`. It costs a second or so more of replay.

`restore` holds a checkpoint only to the digests that were announced after it. Hashes in the store would add nothing: whoever can write a checkpoint there can write the segments that vouch for it. That takes the store's credentials.

A second review cut the power of a sound world of e83258b six times, and upgraded what each cut had left. None was refused.
