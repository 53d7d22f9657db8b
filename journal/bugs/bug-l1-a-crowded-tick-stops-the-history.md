# One crowded tick stopped the history for good (L1)

**Found by** an independent test.

**How it showed.** 3,900 players each sent their allowed burst of 300 inputs, stamped with one tick. No archive could read that tick, so the store never grew again, and the log could not be cut.

**Cause.** A shard sent a tick's inputs as one run. The reader refuses a run of over 2^20 values, and nothing limited a tick.

**Fix.** A long run is now sent in pieces, so a world that is stuck stores again with this program. And a tick has a bound: once it has 2^18 inputs, divided among the shards, it refuses those of a body that has four in it already, as `Early`.
A plain cap would have let a few players fill a tick, and shut the others out of it (P11). The doors admit no more than 250,000 bodies, from which the other bounds follow.

**Every limit of a reader,** and what keeps its writer within it:

| Reader | Limit | Writer |
|---|---|---|
| A compressed run of inputs | 2^20 | Now splits it |
| A compressed list of bodies or ids: pulls, halos, surveys, checkpoints | 2^20 | Now 250,000 bodies. The compiler checks it |
| A scene's delta | 2^20, old and new together | The same |
| A message between parts | 256 MiB | An answer has one tick and 65,536 inputs more: now 16 MB at most. A lane's answer has only its lot's, at most 9 kB a body |
| A stored file, unpacked | 1 GiB | A segment of 60 ticks now has at most 76 million inputs, of about 10 bytes |
| A gate's questions: people, endings, hellos, cues, samples, batches | Their own counts | Each is cut to that count where it is made |
| Files between archives | 256 MiB | An answer stops at 4 MiB, after its first file |
| A gate's roll call, and its report of whom it hears | 87,000 seats on one thread | **Nothing.** That is over ten times what a thread can serve |
| A replica's hello, with every move that it knows | 64 KiB | **Nothing.** It takes some hundreds of moves in one generation |
| One segment between archives | 256 MiB, packed | **Nothing,** beyond the above. It takes over 200,000 bodies that all send random inputs at their limit |

**Cost.** A leader notes four bytes for each input of an open tick. A player who makes over four inputs in one tick can be refused the rest, while others flood that tick.

**Tests.** `a_tick_with_more_inputs_than_a_run_may_have_arrives_whole`, `a_crowded_tick_refuses_only_those_who_crowd_it_also_under_the_next_leader`.
