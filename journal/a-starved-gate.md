# A starved gate

## The problem

In [one full house](a-full-house-on-shared-machines.md#the-fifth-question), a machine with a gate and about 1,100 bots lost 82% of its time. The check found four things that could be wrong answers, and no record was kept.
[Its report](../benchmarks/runs/shared-machines/e1-peak-5aecc60d.json) also shows that packets waited for seconds: the last gate heard the median tick after 1.1 s and the worst after 5.1, and a probe between machines stalled for 14 s.

So we starved gates and bots, apart and together. This shows what can cause each symptom. It cannot share out that run's counts.

| Symptom | Cause | Now |
|---|---|---|
| 227 intents outlasted their 2 s | **Both the product and the instrument can.** Shards dated a packet by when its report came. Bots dated it before it left | Both mended |
| 43,601 inputs had no answer | Frozen bots. It never happened with bots that kept up, nor in the simulator | Fewer. Such a run is void, and names the machine |
| 172 never got in | Frozen bots, which did not dial | They dial, but are often too slow to get in |
| 915 kbit in one second | Not the gates' sending, in the simulator. Most likely packets that waited for the bots' machine, and were stamped in a bunch. We reproduced only 312 | Unchanged |

## In the simulator

24 eager players, 15 to 300 ms away, on four gates, of which one is struck for 10 s. Six seeds of each. Every input was answered and everyone got in, in all 66 shows.

| Stalls; gaps, in ms | Late final ticks, over all players | Most inputs refused in a show | Players a thread left at the gate | The last two, if it sends them on |
|---|---|---|---|---|
| 20 to 60; 1 to 3 | 0 | 12 | 3 | 12; 3 |
| 20 to 100; 5 to 20 | 0 | 18 | 3 | 18; 3 |
| 100 to 400; 20 to 80 | 0 | 1 | 2 or 3 | 1; **0** |
| 200 to 700; 5 to 100 | 3 | **215** | 1 to 3 | **30; 0** |
| 400 to 900; 100 to 200 | 0 | 4 | 0 | |
| 20 to 3,000; 20 to 600 | 0 | 1 | 0 | |
| A queue of 1.5 or 5 s on its line, alone or with stalls (five kinds) | 0 | 10 | 0 | |

With 260 players on a budget of 200 kbit, after the changes, the fullest second had 184 to 192 kbit in four of those kinds, and no tick was late.

### A gate that never seemed stale

Partners kept final ticks on time. But with stalls under 800 ms no client gave up, and after each stall the gate sent fresh ticks, so it did not think itself behind. Its players stayed, with a few frames a second.

One of them, 290 ms away, lost nearly every input. A client doubts its distance by as much as its pings wait at the gate, so it could never prove that it was far.

| Option | Result |
|---|---|
| Once inputs are refused as late, count a gate's waits for at most 15 ms | **Failed.** Near players stamped ahead in 84 of 200 and 79 of 600 of the client's own stories. A gate that is busy does add its waits to the trip, and a client cannot tell it from one that is stalled. It was two lines, and was not committed |
| A thread that loses over three quarters of its time, in stalls that cost a round, counts as behind | **Works here, but taken out.** It uses the way out that stale gates have, so players go only to a steady partner, and newcomers are sent on. It takes at least four stalls, so one pause moves nobody. It costs one comparison a round |

With it, `a_budget_holds_while_partners_cover_a_gate_that_is_slow_stalls_dies_or_is_drained` failed: after a slow gate, one of 260 players on 100 kbit was never sent three final ticks. We have not traced that, or shown that this rule alone caused it.
Its code and test are in the commit "Send players on from a gate thread that is starved". Figures on this page that are "after the changes" or "with all changes" include it.
Its bar is well above a half, as moves made [an earlier full house](a-full-house-on-shared-machines.md#the-second-question) worse.

## Reports that wait in a queue

A gate told the shards how long *ago* it had heard a player. A report that waited made that packet seem later by as much. The next report was meant to put that right, but behind a lasting queue it is as late.
A lapse has 400 ms to spare, so any longer queue broke P6. We found this by reading: the simulator does not time a lapse during a fault.

| Option | Why not |
|---|---|
| Send the packet's time, by the venue's clock | A gate whose clock is behind would stop all of its players |
| Take off what a report took beyond that thread's quickest | A replica behind a queue of its own would stop everybody's |
| **The same, beyond what the promptest other thread's reports wait** | Chosen. The quickest is forgotten when the replica's clock may have jumped |

It costs about 8 bytes a report, and one look at each reporting thread. A gate whose reports wait for over about 1.2 s is now like one that is cut off: only the partner keeps a held key alive.
Without it, queues of 300, 700 and 1,400 ms put the lapse 1,923, 2,323 and 3,023 ms after the last packet.

A second reading found two ways in which that rule stopped held keys, as a thread's quickest report can mislead. Now no more is taken off than the report is older than another thread's, by the venue's clock.

| Case | Taken off before | Now |
|---|---|---|
| All reports wait 3 s, and a thread makes its first. It seemed prompt, so the others seemed slow | 3 s | 0 |
| A gate and a replica are both 3 s ahead, and the gate restarts with the right time | 3 s | 0 |

By reading, a pause or restart of the replica only forgets the quickest, so that a queue which is there already is not taken off. Two cases still pass for a queue: a gate whose clock stood still, until it next asks the time, a second later; and the table's second, if another gate is still as far ahead. Both take a monotonic clock that is wrong by over a second.

### Why a long hold-up must end an intent

Let a player's only gate say nothing to the shard from time t. In one run it has died, and the player's last packet came at t. In another its reports are held up, and it hears the player all along.
P6 wants a lapse in the first, in a tick that starts by t + 2 s, and P4 wants that tick sealed by t + 2.4 s. Until then the shard has had the same messages in both runs. So beyond 2.4 s no rule keeps both halves of P6, and only a second way to the log helps, which is the partner.
Between 1.2 and 2.4 s the time goes on the gaps between a player's packets and between reports, and on the lapse's margin. Clients make a held intent again every 1.5 s, so the body goes on once inputs get through.
`reports_that_are_held_up_for_seconds_at_a_players_only_gate_end_no_intent_early` is expected to fail.

## On real processes

400 players and four gates for 30 s. From 6 s on, through 100 joins and until the bots had ended, we stopped whole processes with signals, or each thread by itself with `ptrace`. Stalls were log-uniform.
**The computer was overloaded by other work, so the bots fell behind in every run, starved or not.** These runs show which symptoms can arise, and nothing about deadlines. Each figure is one run.

| Starved | Stalls, ms; share | Unanswered | P6 | Let in | With all changes: unanswered; P6; let in |
|---|---|---|---|---|---|
| A gate | 20 to 100; 82% | 0, 0 | 0, 0 | 84, 170 | |
| A gate | 200 to 700; 93% | 0 | 0 | 400 | 0; 0; 325 |
| A gate | 20 to 3,000; 88% | 0, 0 | 54 early, 0 | 80, 400 | |
| Its threads | 20 to 100; 82% | 162, with bots 44 s behind, and 0 | 0, 0 | 288, 139 | 0; 0; 400 |
| Its threads | 20 to 3,000; 85% | 0, 0 | 92 early, 0 | 329, 400 | 0; 4 early; 400 |
| Bots | 20 to 3,000; 85% | 272, 168 | 1 outlasted, 0 | 169, 300 | 84; 0; 241 |
| Their threads | 20 to 200; 98% | 1,703, 2,050 | 0, 0 | 255, 170 | 1,435; 0; 287 |
| Both, on shared WebSockets | 20 to 3,000; 85% | 118, 2,885 | 0, 14 early | 248, 195 | 661; 0; 311 |
| The threads of both | 20 to 3,000; 85% | 1,749 | **46 outlasted** | 300 | 3; **0**; 268 |

In the calmest run, the second with a gate's threads stalled for up to 3 s, no tick was late, all 400 got in, and 99.95% of timely inputs were accepted.
Traffic was about 150 kbit, but 269 and 312 with both frozen on WebSockets.

What was wrong with the bots:

- **They dated a packet before it left.** The thread could stall before the send, or QUIC's window be full until it next ran. Each packet now has a span. An intent must end 2 s after the end of that, and may end only after a silence that can have happened. For a bot that keeps up the span is empty.
- **One that was 10 ms behind its script never dialled,** and a script catches up by at most 8 ms a turn. So it never joined, or never left a failed gate. Once it is a second behind, which voids the run, it now dials whenever its links are up to date.
- **They made inputs until the moment that they stopped listening,** if they were 30 s behind. A script now ends at most 10 s late. The full house's bots were only 17 s behind, so this was not its cause.

We did not measure these three apart.

### Intents that seemed to end early

"Early" above is an intent that the check says was ended while its player was heard. Every example came after the script. The check judged lapses for as long as the bots listened, but looked for stalled gates only in the script's ticks. It now looks in all.

Those runs' records were gone, so we ran 15 more with a gate stalled for up to 3 s. Three with bots that kept up had no breach of P6, and one of the other twelve had one, at 40.8 s.
There the starved gate sent the tick of 35.1 s at 39.5 s, and five players then had nothing from 39.8 to 41.4 s. Within the script, that stall would have accounted for the lapse. A record does not say which packets a gate read between stalls.

## What is left

- Frozen bots still leave inputs unanswered. Their links and handshakes are emulated in the frozen thread, so each hop costs a stall, and we think that they give up on each gate before its welcome. We did not trace one.
- A bot cannot see a queue beyond its socket, so one can still fail a run by P6.
- When a shared connection jams, the check takes it that any of its players' packets waited. A silent one's 2 s then run from the end of the jam.
- A gate whose stalls are under about 800 ms kept its players. [It no longer does](a-slow-gate.md).
- A far newcomer who changed gate as they joined a starved one was sent three final ticks up to 2.1 s late, in 1 show of 66.
- None of this has been tried on a fleet.
