# Bug 226: a venue that emptied in overload never opened again

**How it showed.** Found by the simulator's mixed seed 2,000,404. The doors closed after a fault, everyone inside left, and 47 players stood in the queue of an empty venue until the show was given up, 25 s later. It was not tried on real processes.

**Cause.** A sim node tells the directors what its frames have lately taken. An empty lot has no passes, so its owner went on telling the time of its last ones, which here was 88% of a full frame. A venue that has been found full stays so down to 80%, and a queue, unlike players who are turned away, never stops knocking. Only a newcomer could have made the node measure again.

**Fix.** A node whose lots have no passes tells no frame time, as one that owns no lot already did.

**Test.** `a_venue_that_has_emptied_in_overload_opens_again_to_its_queue`, which fails without the fix, and the seed.

**Cost.** None.
