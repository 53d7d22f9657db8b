# Bug L8: a machine whose clock said 1970 could not come back

**Who found it.** An independent test of the libraries.

**How it showed.** None of its parts became ready. With a clock in 1980 all did.

**Cause.** Inner certificates have the library's default start, 1975, and TLS checked that by the wall clock.

**Fix.** Inner TLS takes any earlier time for 1976. To issue certificates from 1970 on was rejected, as it does nothing for keys that exist.

**Test.** `a_replica_comes_back_though_its_clock_says_1970`.

**Cost.** None.
