# BC1: a replica on a slow line never got a long snapshot

**Who found it.** An independent test of [the fix for Y3](../catching-up-on-spare-network.md), which had caused it.

**How it showed.** A wiped control replica whose messages came 650 ms late stayed untrusted for good. At 400 ms it took 29 s, where it had taken 5.

**Cause.** A download was dropped after 500 ms without a piece, whatever the round trip. And at one piece in each round trip, a long one could not end before its sender had cut its log again.

**Fix.** What has come is kept. Pieces are asked for again only after 100 ms and two round trips, and the next is asked for after 20 ms at the latest. A witness takes over a download only once it has been offering its own for that long, and no piece has come.
At first a witness could take over any download that had stood still for 2 s. After a cut they all have, so one threw away two thirds of the leader's.

**Tests.** `a_long_snapshot_arrives_within_ten_seconds_however_long_the_round_trip`, `a_snapshot_goes_on_from_where_it_was_after_a_cut_and_from_a_witness_after_its_leaders_death`.

**Cost.** A snapshot now takes 3.2 MB/s even of a line that has less to spare, with up to 2 MiB on its way.
