# Bug 196: a crawling gate kept its players while its stale ticks came in fits

**How it showed.** Found by the audit's show, on f0d449a0 with seed 1 and 32 quiet cores. While a gate ran for a tenth of the time, one player without a partner had no fresh final state for 2,280 ms, against 2,000 (P7). It was seen once.

**Cause.** From the tape, counting from the last fresh tick. The gate sent stale ticks from 300 to 557 ms, and then no frame until 1,171. It judged itself only when a tick came ([bug 104](bug-104-a-slow-gate-on-a-full-computer.md)), so that silence
counted for nothing, and its first `Move` went at 1,324 ms. This player's came at 1,479. The stale frames had renewed the client's 600 ms of patience, so it had not left by itself.

The other 784 ms were the audit's own player. It hung up on a ready standby to dial the gate that was named, and asked that one to stand by only when its timer for the old one was due. The real clients ask at once.
That player is left as it is: a slow client makes the check harder.

**Fix.** Once a stale tick has come, the 500 ms run on whether or not another does. A silence after a fresh tick still counts for nothing, so a pause moves nobody.

**Test.** `a_gate_whose_stale_ticks_come_in_fits_sends_its_players_to_steady_partners`. Without the fix none of its 100 players is sent on.

**Cost.** A gate that is paused for half a second just after a stale tick loses its players to its partners, if they are steady.

**Review,** on real processes, with four to six players. The show was not played again, and the test was only read. No `Move` came for one pause of a gate, nor when the shards, the sim nodes, all gates or all parts
were paused or ran in fits. With partners, nobody at a crawling gate waited over 71 ms for a fresh tick.
A gap was found, which f0d449a0 has too. A gate that runs for 2 or 3 ms in every 290 or 550 takes in a fresh tick each time, and sends only stale ones. Some players without a partner were kept there for all 4.4 s.

**A gate that runs only for moments.** The review's gate heard of a fresh tick each time that it ran, and sent only stale ones, in rounds that were short. A round that follows a missed one now counts as one without time for every frame
(`a_gate_that_runs_only_for_a_moment_at_a_time_sends_its_players_to_steady_partners`, which fails without that).

**Review** of that, on real processes. In six such crawls nobody went over 1.2 s without a fresh tick before they were asked to move, or left. No `Move` came for one pause of a gate or two, for stops of 80 ms,
or when all gates, the sim nodes or all parts ran in fits. There were four to six players. The test was only read.
