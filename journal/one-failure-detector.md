# One failure detector for the directors

**Problem.** A review counted twelve failure detectors. Five were in the director, and each went by that director's own hearing. On a machine that lost packets it took its deafness for the
death of sound nodes and of the leader ([bug 205](bugs/bug-205-a-director-on-a-lossy-machine.md)). The patch for that inferred TCP's retransmissions from heartbeats that came in bunches, and needed up to 2.3 s.

**Chosen.** Each director's heartbeat has a bit for every director and sim node that it hears. A part has failed when most live directors do not hear it (`director/detector.rs`). The rest follows from that:

| Question | Before | Now |
|---|---|---|
| Is that node dead? | 200 ms of silence at the leader (`health.rs`) | The same at most directors |
| Is the leader dead? | 200 ms at any standby, or 1.5 s at one that hears poorly (`succession.rs`) | The same vote |
| Do I hear poorly? | Bunched heartbeats on two links, remembered for 10 s (`hearing.rs`) | Time for which I am outvoted counts as time lost, like a stall |
| Does the leader hear too few machines? | A comparison of counts | It is outvoted |
| Am I cut off? | Three time-outs on the log (`contact.rs`) | Two, within the detector. It then abstains |

A vote counts for 800 ms, so a director that is left alone judges by itself after that. Seven durations went, and three came. There is no less code than before.

| Option | |
|---|---|
| Heartbeats in authenticated datagrams, as the review proposed | Not built. They avoid TCP's 200 ms, but the vote already makes one bad line harmless. They would need keys, a replay window and an open UDP port for every part, and would vouch for a path that reports do not take |
| Numbered heartbeats | Not needed. A stale vote can only confirm a silence that was real |
| Each lists whom it *misses* | Smaller, but a director cannot list a node that it has never heard. 400 nodes are 51 bytes |
| One outvote makes a director unfit for 10 s | Rejected by reasoning: rented machines resend 70 segments a second, and the lead would go round |

**Gains,** in the simulator. It was not tried on real processes that lose packets.

| | Before | After |
|---|---|---|
| Shows with a late tick at the onset of loss at the leader's machine | 9 of 24 | 0 of 16 |
| Changes of lead in a cut between the leader and a standby | 200 to 290 in 10 s | At most 1 in 6 s |

One more change went in with it, and was not measured apart: heartbeats that were held up all seem to come from a node that is behind, so each now counts only for the time since the last.

**Cost.** No new message. A dead node is replaced up to 50 ms later, as a second director's word is needed. If two directors die together, the third acts after 800 ms, where it took 200 to 320.
A zone takes one director, so its loss is found as soon as a machine's.

## Outvoted by old votes

At first only a vote of the last 100 ms could outvote a director. But loss holds up all of a machine's links at about the same time, so the director that most needed it had no such vote.
In the simulator a lossy leader gave way 1.1 to 2.2 s after the onset, and 5 of 24 took over the 2 s that the test allows.

Now any vote that still counts will do, and the 100 ms that a director waits for the next vote are counted once they are over. With both, which were not measured apart, it gives way after 0.85 to 1.25 s in 20 shows.
No lossy standby kept the lead in 48 shows before or 40 after. One was once seen to take it, and that was not reproduced.

One silence of about 400 ms on one link now makes a director unfit for a moment, where it took 500. One resent segment makes 250. A director that outlives both others is outvoted until their votes lapse, so one that is alone does not wait for a fitter one.

## What stays, and why

So four of the twelve became one, and eight stay. `cluster::last_heard` times the silences for the detector, the count of machines and the log's callers. The others still keep their own time.

| | Its question |
|---|---|
| `health.rs`, `stall.rs`, `leadership/lag.rs` | How slow is a part that is alive? All three add up lost time in `stall::Trouble` |
| `unfed.rs` | Does a live node get its inputs? No heartbeat between it and a director can tell |
| `hails.rs`, `leadership/callers.rs` | Does one link, from a gate to a leader, work both ways? Every director may hear both ends. Gates could say whom they hear as directors do, which would replace both files. That was not done |
| `leadership/eviction.rs` | May two replicas go on without the third? That bears on safety, and must work with no director |
| `gate/peers.rs` | Has the partner sent this one tick? It has 25 ms, an eighth of what a vote takes |
| The client's `watch.rs` | Does my own line to this gate work? Nobody else can see that |

**Found on the way.** A director dropped the verifiers' results as soon as it heard three machines again, though their nodes had no lanes yet. One tick took 408 ms. They now count for as long as they go on.
