# A record of hedged inputs, under faults

An independent check, on real processes, of what changed after a662728f. **No accepted input, confirmed call or final tick was lost or changed.**
The computer was several times overloaded, so it judges safety and no deadline. The builds were 037c5f94, fc5043ab and d9e4b824, with the TypeScript client over WebSockets.

## What was recorded

| Shows | Seeds | What happened |
|---|---|---|
| 11 of 70 to 100 s, with 200 bots | 771011 to 771013, 771021 (five), 771041, 771043, 771071 | Every packet of 3,263 sessions, and every call. Players left, were banned and removed, and used one ticket in two places. Some sent one number with two contents to two gates |
| 1 on machines with their own disks, and 60 bots | 771015 | A power cut, a lost machine, a hung and a failing disk, two changes, and 124 stalls of a gate. It had a queue, rules, the feed and a broadcast |
| 4 of 12 players who hold a key | 771033, 771042, 771061, 771062 | One gate at a time was cut off, killed, paused or stalled. Spectators read each body's exact state |
| 2 of a house for 42 | 771014, 771021 | Performers came back as fans, under 33 kills. Then one to three old segments were deleted or damaged, and the store was pruned |

In the first row, the kernel showed a gate stopped in 984 stalls of 50 ms or more. Another 117 faults were seen to strike: 51 kills and stops, 24 pauses, 12 wipes, 18 rollbacks and 12 kills of everything.
105 cuts, full disks, wrong clocks and the like were only ordered, and are not counted. 74,045 inputs were answered, and 55,904 accepted.
15,515 were hedged to two gates, and 14,631 of those answered by both. 1,790 were made within 0.5 s of a gate's fault, and 759 just before a leave, takeover, ban or removal.

## Each promise

| Promise | Outcome |
|---|---|
| P1, P2: saved, and applied once at its stamp | **Held.** The trail in exact states proves it for 44,441 inputs, of which 11,482 were hedged |
| P2, P3: one stable answer, and nothing late accepted | **Held,** over 136,000 repeated answers, from either gate |
| Short headers and packed answers | **Held.** A reader written from the protocol's page agreed with the client's on 878,000 packets |
| P5, P8: one final state, and it is the replay's | **Held,** over 5 million views. Frames were taken as the client gave them to its user |
| P6: no body is lost, doubled or taken | **Held** |
| P6: an intent holds while heard, and ends within 2 s | **Held** in the third row: 12,430 states of heard players, and 1,198 of silent ones. Bodies stopped in ticks that began 1.5 s or more after the last packet, and none moved in one that began 1.7 s after it |
| P9: no more fans than the capacity | **Held.** Of 270 performers who came back as fans, 201 were told `Full` |
| P10: old and empty disks, and full restarts | **Held** |
| P11: tickets and bans | **Held** for forged, expired and dropped keys' tickets. Floods and the inner ports were not tried |
| Calls, cues, the queue, rules, the feed and the broadcast | **Held** |
| Pruning past a hole | **Held** in 12 prunes, two of them of a running cluster. What was left replayed to the same places and digest. Both restores were whole, with every ban |
| P4, P7, the 99.9% of P3, and the guards | **Not judged.** Many ticks were late, and the recorder itself stalled for up to 10 s |

Upgrades, WebTransport, the other clients and a prune of a bucket were not checked.

## Planted breaches

The checkers caught all 31 forgeries of a record, such as a partner that says `Late` to an accepted input. One, a silent player who walks on, was caught only in a show with no long faults, near which that check is off.
The third row's checker has no such gap, and caught both kinds of forged state.

## What the checker objected to

- **A partner told a newcomer `ShownOut`, and the session was then welcomed.** Once, on seed 771071: the player was banned for one tick while their join was held. The client only reconnected, and its user saw no ending.
  The protocol gives `ShownOut` for an unknown session too, so the checker now takes it as no ending from a partner before the first welcome. The cause was not traced. A client that takes it as an ending would begin a new session.
- **Nine states had a lapsed intent,** each after the stalled recorder had sent nothing for 1.3 s or more. They could not be judged, which is why the third row was run.
- **Four objections were the checker's mistakes.** It dated a leave by a final tick that was 20 s behind, did not note a cancelled join, and compared a replay's digest with the wrong tick's. It also made a segment young by damaging it, so `prune` rightly kept it.
  Three earlier shows were void, as it could not read frames that build on others, and a fourth as it did not know the broadcast's folders.
