# With as many lots as nodes, the doors stayed shut after a fault

**Who found it.** [The long hunt](../shows-that-mix-features.md#the-long-hunt) in the simulator, on mixed seeds 2011217 and 2012567.

**How it showed.** Every fault had ended, but overload never did, and a player could not come back.

**Cause.** After a fault one node owned two lots, and was strained. The director quarantines a strained owner to learn whether it is the node that is slow, and did so if any one node owned nothing.
Both lots then moved, and another node had two.

**Fix.** It does so only if each of that owner's lots has a fit node that owns none. Otherwise the usual evening out moves one lot. An owner that is known to be slow loses its lots as before.

**Cost.** A slow processor that owns two lots, with one node free, loses them one at a time.

**Tests.** `the_doors_open_again_though_there_are_as_many_lots_as_nodes` in `simulator`, and `an_owner_that_two_lots_strain_does_not_lose_both_unless_two_nodes_are_free` in `director`.
