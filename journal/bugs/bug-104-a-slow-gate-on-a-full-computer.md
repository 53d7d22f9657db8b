# Bug 104: a slow gate's players waited over 2 s when the other gates were short of cores

**How it showed.** In the audit's show, with 1,272 players on four gates, one gate runs for 5 ms in every 50. All three of these runs had their cores about 90% busy. It passed on d7c8c3d, with 32 quiet cores.

| Commit | Waits of over 2 s for fresh final state | Players with a partner |
|---|---|---|
| b2a457e | 77, up to 3.2 s | One tick was never sent |
| 3eedaac | 43, up to 2.3 s | All were sent, the oldest after 625 ms |
| 5f14f23, in the dev profile | 18, some of 3.5 s | 29 ticks were never sent |

**Cause.** Played again with only that fault, on full cores, and with the age of each frame noted. The gate did not fall silent. It fell behind, and went on sending final ticks that were 0.6 to 2 s old.
A client leaves a gate that sends nothing, and cannot tell one that is behind from a venue that is. So a player with no partner stayed until they were sent `Move`, and that came after 2.8, 8.2 and 8.5 s.
Relief goes by how busy threads are, and not by what players get. It needs a second without one lull, and then a gate that is under 60% busy, which on full cores none is. And it moves an eighth of the players a second, or half.

**Fix.** A gate goes by what it sends (`egress::staleness`). If for 500 ms the newest final tick that reaches a frontend is over 463 ms old, or the newest that it has had frames enough to send one player, then it has failed them.
It sends them `Move` at once, to a partner that says in its heartbeats that it is steady. That needs no director and no room: it is what would happen if the gate had died.
Only ticks that come count, so a pause moves nobody. A gate is steady only after a second in time, so nobody moves as the whole venue falls behind or catches up. One that has failed tells the directors that it has no room.

**Tests.** `a_gate_that_is_behind_sends_all_of_its_players_to_steady_partners_within_a_second` and `a_gate_that_has_too_few_frames_to_make_up_a_delay_sends_its_players_to_steady_partners`, and in the simulator
`a_gate_that_stays_behind_is_left_by_its_players_without_a_late_tick`. Without the fix nobody is sent on in any of them. Two more beside the first say when nobody must be.

**The case again.** The show's players and bots, with no fault but the slow gate, at three gates in turn. Release builds, one run each.

| Cores | Build | Waits of over 2 s | Longest wait | Players with a partner |
|---|---|---|---|---|
| 10 | 749d659 | None | 680 ms | No tick late |
| 10 | Fixed | None | 988 ms | No tick late |
| 8 | 749d659 | 18 | 2,714 ms | Two ticks never sent, and one late |
| 8 | Fixed | None | 645 ms | No tick late |

The whole show has not been played since. On ten cores it had passed this check on 749d659 too. If every other gate is overloaded or late as well, nobody is sent on, as there is nowhere better.

**Cost.** One more field in a gate's heartbeat, in inner protocol 7. A gate that is behind for half a second loses all of its players, and its partners get them whether or not they have room.

**Review.** `slow-gate` and `crawling-gate` passed on ten quiet cores. With twelve players and no partners, all gates, shards, sim nodes or directors were paused for up to 1.2 s, and all but the sim nodes were made to crawl for 3 s. Nobody was sent on.
The case on full cores was not played again, and no `Move` for stale ticks was looked for. The show's expected failure left `audit/quick.txt`, though the whole show has not been played since the fix.
