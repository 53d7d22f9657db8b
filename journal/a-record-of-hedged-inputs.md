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

## Repeated after the last fixes

A second tester, who wrote neither the product nor the checker, ran it on 7f7e7f5e with a fresh seed for each show. **No loss and no wrong answer was found. One gate's exit is unexplained.**

| Shows | Seeds | Faults seen to strike | Outcome |
|---|---|---|---|
| 6 with 200 bots | 773001 to 773003, 773006, 773008, 773009 | 626 stalls of a gate, 35 kills and stops, 10 drains, 13 pauses, 10 wipes, 16 rollbacks, 8 kills of everything and 12 cuts | Held, with one objection that is explained below. 2,061 sessions and 58,350 answered inputs. Of 50,391 accepted, the trail proves 40,594, and 12,222 of those were hedged |
| 1 on machines with their own disks | 773005 | 58 stalls, and 10 kills, pauses, reboots, power cuts and lost machines | Held, over 4,450 inputs |
| 1 of a house for 42 | 773004 | 18 kills, and holes before 6 prunes | Held, and the restore was whole |
| 2 of players who hold a key | 773007, 773011 | 48 stalls, 7 kills, 1 pause and 4 cuts | Held, over 6,175 states of heard players and 613 of silent ones. Bodies stopped 1.4 to 1.7 s after the last packet |

A cut counts if a part's tick stood still while clients got new ones. 63 other cuts, slowdowns, wrong clocks and faults of a disk were only ordered. Four earlier shows on a1a583a9 (772901 to 772904) also held, and are not counted.

- **Void: 773010.** A gate exited just before or during a pause of 3 s, with nothing in its log or the kernel's, and the harness failed without noting its status. The shell that had started the run ended at about that time, but no cause is proved. No part died in four repeats of that seed's start, nor in 72 more pauses.
- **773003 failed, by the checker's mistake.** A banned player's `StandBy` got `Close` for `Banned` with attempt 0, which it took as the ending of a session whose hello was just behind. The ban was in force, and the session's one ending was `TurnedAway`.
  The checker now demands a ban for such a refusal, and the same record passes. Nobody else has reviewed that change. The protocol's page does not explain attempt 0.
- **Three intents ended early, on 773002,** each within a sample of a takeover. A separate run showed why: a takeover stops an old intent in the oldest open tick, up to 300 ms before its welcome. Without one, repeated inputs kept the intent alive.
- **Not judged:** deadlines and guards, as the computer was overloaded. The one player with no loss got 28 of 10,708 final ticks after 500 ms, and twice a distant one had no picture for over 2 s. What the first check left out is still unchecked.

### The checker, reviewed

| Change | Verdict |
|---|---|
| A partner's `ShownOut` before the welcome is no ending | **It excuses a real flaw, but no play during a ban.** The ban was in tick 2126, the unban in 2127, and the body began in 2158. By the code, a ban makes the partner ask the log, which after the unban knows no such session. The protocol then called that an ending; its page was changed, and the gate was not. The clients' core ends no session on a partner's word. The excuse now needs a ban, and was used once more |
| A leave is dated by the schedule | Right, and about 12 ticks looser. The former rule also held, in all 86 cases far from a fault |
| A cancelled join may be `ShownOut` | Right, but it did not ask that the cancelling came first. It now does |
| The digest's tick, after a prune | Right. All 6 were compared |
| A damaged segment keeps its date | Right, as `prune` goes by age and rot changes no date |
| Each show has its own seed | Yes, now. Those of 771021 had shared one |

It had two more flaws. Its deadlines included the player's own delay, which is now taken off for final ticks, though not for provisional age. And most shows with bots never compared a client's digest with the replay's; all six now did.
It caught 19 of 20 forgeries, and again missed the silent player who walks on, which only the last row of shows judges.
