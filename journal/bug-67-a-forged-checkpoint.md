# Bug 67: a stolen archive's key passed off a wrong checkpoint

**How it showed.** A lane started from a checkpoint in which two bodies had been moved by 70 and 100 m.

**Cause.** Lanes and archives checked bodies against a sum of hashes that can be run backwards, so eight bytes of any body could make up the difference.

**Fix.** In the tick of a checkpoint each lane also reports the SHA-256 of its bodies, and two machines must agree on it. The hashes are logged with the kept checkpoint, and a new
generation's with its opening. Lanes check them. So do archives, or a thief could fill the honest ones with bodies that no lane would take.

**Tests.** `a_lane_does_not_start_from_a_checkpoint_that_an_archive_has_forged`, and `an_archive_does_not_take_forged_bodies_from_another_before_or_after_it_knows_the_checkpoint`.

**Cost.** Each lane hashes its lot once a second, 84 KB for 1,500 bodies, and the control log grows by 33 bytes a lot in that time. The cluster state and two messages have a new field. History's format is the same.

**Review.** Read only. No gap was found in what lanes and archives take from each other.
