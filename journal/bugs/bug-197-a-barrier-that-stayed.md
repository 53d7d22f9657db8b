# Bug 197: a client kept a barrier that had been taken away

**How it showed.** Found by a check of the clients. A barrier was put up and taken away while one gate was cut off. Players who had seen it go up, and whose lines were down when it went, came back at that gate. All eleven still drew it 15 s later. The world itself was right.

**Cause.** A gate's terms had the version of the cluster state in which it first saw their schedule and venue. The gate that was cut off found the venue as it had left it, and kept its old version. A client believes the highest, which was that of the barrier.

**Fix.** A gate that has skipped any version of the cluster state gives its terms the newest. Its pongs carry them. Both clients, and those of e83258b, fetch the venue only if its tag has changed.

**Test.** `the_terms_of_a_gate_that_has_missed_a_change_and_its_undoing_are_newer_than_that_change`, which failed without the fix. In the check's story on real processes, all three who came back at that gate then had the right venue.

**Cost.** None. The version of the terms may rise though nothing else in them has changed, as it always could at a change of gate.

**Review.** The check's story was played again on real processes. All twelve players had the right venue, six of them at the gate that had been cut off. The test fails without the fix. Nothing was found.
