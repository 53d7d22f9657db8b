# Bug 240: the broadcast left out time that history still had

**Who found it.** An independent test of the connectors, on real processes.

**How it showed.** The store was a share that was away for 85 s, and the archives restarted meanwhile. History lost nothing, but 7 of 9 archives never published up to 85 s, and their copies differed.

**Cause.** A missing folder is reported as a hole, and after 60 holes each try began a reel further on, without first trying from where the index ends. So when the store came back, all that had been counted was skipped.
By reading, the same went for a copy of history that took over a minute to refill, as that is done newest first.

**Fix.** Each try begins where the index ends, and only then is one made from further on. A try counts only if the store is there, and no other archive offers files that this copy lacks. Any other try sets the count back to none.

**Rejected.** A longer wait: any bound is passed by some outage.

**Tests.** `nothing_is_left_out_for_a_store_that_was_away`, and `a_hole_is_passed_only_if_no_other_copy_can_fill_it_and_it_is_still_there`.

**Cost.** A copy that cannot be filled, as on a full disk, holds that archive's broadcast up, and `status` reports both. A hole that only a dead archive's copy could fill is still passed after a minute.
