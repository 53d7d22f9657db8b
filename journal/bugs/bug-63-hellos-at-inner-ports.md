# Bug 63: TLS hellos with no key put finality seconds behind

**How it showed.** 10,000 hellos a second at a shard's inner ports put finality 0.9 s behind, and 20,000 put it 6.8 s behind.

**Cause.** The mesh took every caller and shook hands with each, on the part's own thread, before the part had its turn.

**Fix.** Callers wait in `mesh::callers`, and get 1 ms of each turn, after the parts' own links have been read. Those at the cluster's hosts come first, and get up to 10 ms if the part's turns are long. A link that this part has dialled never waits for them.

**Test.** `a_rush_of_callers_with_no_key_takes_a_millisecond_of_each_turn`.

**Cost.** When hundreds of parts call at once, their handshakes are spread over more turns. A flood still keeps the part's core busy.

**Review.** The fix brought a bug. A review had 400 nodes dial one part at once, on a very busy computer, with turns of 30 to 200 ms. Before the fix all were greeted in 1.3 to 2.5 s. After it, often
fewer than half were in 12 s: callers gave up before their turn and called again, and the slices went to dead connections. A longer slice did not help. Now callers at the cluster's hosts wait for no slice,
up to two for each of its parts in 2 s, and all 400 are greeted in 0.5 to 2.3 s (`as_many_callers_as_the_cluster_has_parts_wait_for_no_slice`). The cost: a flood from one of those hosts gets that many
handshakes besides its slice. The flood on real processes was not run again.
