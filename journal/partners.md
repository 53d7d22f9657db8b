# Partners

## The problem

Every late tick of the earlier full houses was one gate. The log had sealed on time, the lanes had finished, and the other gates had the tick. But a virtual
machine stops now and then, and while a gate is stopped its players get no final state, and the inputs that wait in its socket miss their seal.
With 60 gates, some gate always has a bad moment. Making gates faster does not help with that.

## The design

Each player keeps a second connection, to a partner of their gate on another machine. [gates.md](../docs/gates.md#partners) has the rules.

- **The partner steps in by itself.** A player who had to notice the silence and ask would lose a round trip of up to 600 ms. Gates are a millisecond apart,
  and each has the whole crowd already. Frames stand alone, so a wrong guess costs only bytes.
- **Inputs need a second way in,** as a stalled gate cannot pass on what it holds. The log takes the first copy, and calls an input late only once its tick is sealed.

That left two choices. We built each both ways.

| Option | Commit | Removed in |
|---|---|---|
| **A last-chance copy, and four partners** | kept | |
| Every input goes to both gates at once (in the Rust client only) | 190fb7e | d971392 |
| One partner: the next gate in the ring | f833808 | 5abbf05 |

## In the simulator

The stalls of `crates/simulator/src/tests/partners.rs`, with 6 gates and the fresh seeds 7000 to 7019: four stalls in a show, of 60, 100, 250 or 600 ms, 80 shows for each row.
We ran it before and after [the attack on partners](an-attack-on-partners.md) was mended.

| Option | On | Refused, of in-window inputs at a stalled gate | Final ticks skipped | Worst final age |
|---|---|---|---|---|
| Kept | 3c5cb9b | 21 of 4,903 (0.43%) | 12 | 386 ms |
| Always both | 3c5cb9b | 23 of 5,169 (0.44%) | 0 | 386 ms |
| One partner | 3c5cb9b | 31 of 5,603 (0.55%) | 15 | 714 ms |
| Kept | 5abbf05 | 29 of 5,007 (0.58%) | 0 | 386 ms |
| Always both | 5abbf05 | 21 of 5,262 (0.40%) | 0 | 386 ms |
| One partner | 5abbf05 | 27 of 5,628 (0.48%) | 0 | 386 ms |

Counts as small as these do not tell the options apart, and gates here are never short of time. The 12 were 3 at each length of stall. We did not trace them, nor the 15.

## On real processes

`quayside rehearse scenarios/stalled-gate.toml --nodes 8 --gates 6 --gate-threads 1 --seed S`, on 3c5cb9b and a quiet machine of 32 cores, the options in turn.
Each cell has the seeds 7101, 7102 and 7103. Players make 5.2 million inputs in a run.

**All nine runs were void:** the bots fell behind their script, by 154 to 346 ms at p99. And six threads were too few: the gates used 75 to 90% of six cores, and in eight runs the
venue was overloaded. So these show how each option behaves without room to spare. They do not show that any keeps its promises, and we have no sound run of the three side by side.

| | Kept | Always both | One partner |
|---|---|---|---|
| UDP datagrams, both ways, millions | 18.5, 18.5, 18.5 | 25.8, 25.2, 25.7 | 18.4, 18.8, 18.3 |
| Gates' cores | 5.00, 4.72, 4.50 | 5.37, 5.43, 5.33 | 4.88, 5.04, 4.56 |
| Shards' cores | 0.79, 0.76, 0.72 | 0.74, 0.78, 0.73 | 0.78, 0.81, 0.73 |
| Inputs refused | 2,033, 1,570, 2,545 | 3,184, 5,836, 4,661 | 4,969, 2,668, 2,500 |
| In-window inputs not accepted, in a million | 124, 138, 82 | 145, 272, 151 | 628, 183, 198 |
| Late ticks | 69, 42, 56 | 110, 179, 39 | 261, 188, 30 |
| Worst final age, ms | 740, 1,131, 628 | 794, 790, 690 | 974, 838, 732 |
| Final ticks skipped, over all players | 3,115, 2,657, 16 | 1,334, 4,850, 776 | 2,590, 1,949, 155 |
| Seconds overloaded | 16, 7, 0 | 11, 36, 19 | 42, 29, 7 |
| Players asked to move | 1,873, 226, 13 | 335, 965, 648 | 4,184, 2,792, 593 |

We also tried 6,000 players at uneven rates (a mean of 15 inputs a second, `input_skew = 0.3`) on the same gates, with stalls of 600 ms and seeds 7201 to 7203. That overloaded the gates
throughout, and each run failed or was void. Four partners had 76, 153 and 46 late ticks, and one had 106, 124 and 105. When nobody has room, the number does not matter.

## What we kept

**The last-chance copy.** Sending everything twice costs 39% more packets and 14% more of the gates' cores, all the time. In the simulator it saved no input that we can be sure of, and
on busy gates it lost more, in every seed. The shards did not notice it.

**Four partners.** They cost the same as one on real processes, and 5% more messages between parts in the simulator. A lone partner takes on all of a stalled gate's players, and is then in trouble itself: in every seed it
had more overload, more players sent elsewhere, and more in-window inputs lost. Late and skipped ticks went both ways. With void runs that is weak evidence, but it agrees with the estimate that we began from:
in pairs a gate must stay under 42% busy to have room to cover, and with four under 68%.

The price of these gates as a whole is in [the measured runs](runs/rehearsals.md#players-for-each-core-and-the-whole-crowds-share): 0.72 times the players for each core, where the aim was 1.1.

## What failed first

- **Clients switched away from a gate that they still heard,** and lost ticks. They now move, as they do in a drain.
- **Two lost pings dropped a sound partner.** One is now replaced after 1.2 s of silence.
- **A stray old frame from a dead gate restarted a client's patience.** The worst return took 2.31 s, and 1.72 s once such a frame no longer counted.
- **A gate that was restarted at once told its partners that all was sent,** though it had forgotten its players. They lost 17 to 24 final ticks. We found this in Chromium, and the simulator now has it.
- **The check timed acknowledgements from the partner's copy,** which is never answered while the gate serves.

## The timings of covering

A gate can stall or die at any moment, and a far player would need too long to dial another. So each player keeps a second connection, to a *partner* of their gate.
The directors name four partners for each gate, on other machines that are not slow, and the gate deals its players among them. A failed gate's load is thus spread over four others.

- **Final ticks.** With each tick, a gate tells its partners the last tick that it has heard of, that each of its threads has in hand, and that it has sent to everyone.
  If it is behind with any, the partner sends that tick itself: 25 ms after hearing of it if the gate has not, or sooner if its deadline is near, after 70 ms if a thread lacks it, and at 455 ms if it is only unsent.
  This is called *covering*. The partner asks nobody first, since a wrong guess costs only a packet for each player. A thread that wakes sends what can still be in time all the same, as the partner may have stalled too.
- **Inputs.** A client sends its partner a copy of each input that is still unanswered near the end of its window. The log takes whichever copy comes first.
- **A longer failure.** After most of a second, the client makes the partner its gate. That needs no handshake, and no word from the log. A partner that falls silent is replaced.
- **No gaps.** A newcomer's join is held until they have reached their partner. When a player changes partner or gate, the old one covers until the new partner is ready.
- **The last resort.** A client can ask for any of the last 256 final ticks that it lacks.

A covering partner also sends answers, cues, the performers and, after a while, the coarse grid. It sends no other provisional state, so during a stall the near crowd is drawn from final ticks.
A player who has just fled a dead gate has no partner for two or three round trips.
