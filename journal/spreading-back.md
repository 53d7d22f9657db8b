# Spreading back

## The problem

In `zone-loss.toml` three losses cost 987, 1,520 and 1,980 of 3,000 players their gate. Only newcomers were sent to gates that had come back, so each loss was larger than the last.

## Players

| Option | Why, or why not |
|---|---|
| Even out all gates, all the time | It would undo [relief](relieving-a-gate.md), and move players in every show for differences that are only chance. Not built |
| Fill a gate when it first appears | A paused zone never disappears, and to a new director every gate is new. Not built |
| **Fill a gate that has fallen under half of its share, until it has fifteen sixteenths** | Nothing happens in a sound show |

An empty gate looks well whatever is wrong with it: a firewall, or no scenes from the sim nodes. So the only test is to send someone. After 20 s of steady reports it is sent one player a thread,
and each wave is twice the last, up to a sixteenth of its share, as long as half of those sent have arrived. The move is relief's own: the new gate becomes the partner first.

In a model of 40,000 players on 15 gates, five of them empty, 13,160 are moved in 55 s, at most 770 in a second, and nobody twice. The least that could even them out exactly is 13,333.
A gate that nobody reaches is tried by three players a thread in a minute.

In the simulator 108 players lose a zone for 4 s. With nobody moved, its gates had no player 75 s later. Now each has its share, and no final tick is late or skipped.
The few timely inputs that are refused, 12 of 70,000 in one run, all fall in the loss itself. The most that a player is sent in a second rises from 157 to 199 kbit.

### What we got wrong

- **Whoever reported first gave a whole wave.** Two of the model's ten givers ended with 2,936 and 2,978, against a mean of 2,667. Now the fullest give first, and the most is 2,726.
- **The least share worth a move was by thread,** so gates of unequal size were left empty. It is now by the whole crowd.
- **A gate that had been paused counted its lost players for 30 s more,** until their connections timed out, and so seemed to have its share. Its load now leaves out those who are silent.
  We first blamed the pause of a minute after one failed wave, and made that three in a row. That stays, as a wave of one fails whenever that player is slow to move.

### Late ticks at the loss itself

With the zone killed, in seed 0, one player had three final ticks up to 2.5 s late, with or without this. That case was left out of the test, which was wrong, and it is back.
By then other changes had made that seed pass by chance. So we played the first 13 s of seeds 0 to 39, and 7 had such a player. There were two causes.

- **A newcomer gave up a sound gate** (6 seeds). The simulated venue is so small that the last of 108 wait seconds for ground to land on. The leader said "wait" only while it lacked *places*.
  So after 3 s they hung up and turned to their partner. Their body then appeared while they had no partner, or between two gates. In three of the six the kill had no part in it.
  Now the leader says "wait" for any join that it still holds when it is asked again.
- **A partner was in its gate's own zone** (seed 25). The player came 0.1 s after the opening. The director names gates of the same zone while it knows no others, and a gate kept a former partner for 10 s.
  Now the director also says which gates are too near, and their players are given another at once.

With both, none of the 40 has a late tick. They were not run apart.

## Lanes and leaders

Lanes spread back already. So did leaders, after 20 s, but the preferred ones were dealt only by machine, and could all be in one zone. They are now dealt by zone too.
Each return makes the next wait four times as long, up to 21 minutes. We left that: a change of leader puts a tick at risk. The leading director stays where it is, as it is one thread.

## Could the rest carry it?

`status` adds up what gates and sim nodes tell the directors of their load, and divides it by the threads and cores that each loss would leave. It counts a lost part's fixed costs as if they moved, so it errs high.
It knows nothing of the network, or of a replica that would have to lead. It has not been compared with a real loss at a full house.

## The forecast against a real loss

Three gates had a thread and a core each, on a busy computer. `status` was asked under load, one gate's machine was killed, and it was asked again 14 s later. One run each, in [room-for-a-lost-gate.json](../benchmarks/runs/room-for-a-lost-gate.json).

| Players | Forecast for the threads | The busier thread then | Worst lag then |
|---|---|---|---|
| 600 | 40% | 48% | 362 ms |
| 900, beside a program that wants half of each core | 40% | 41% | 316 ms |
| 1,500 | 48% | 54% | 316 ms |
| 2,400 | 98%, `NO SLACK` | 90% | 341 ms |

So the forecast is within 8 points, and the warning comes before any tick is late. No run went so far that the loss could not be carried.

**A wrong guess.** Y4's gates shared their machines with bots, so we also counted every other program's use of the cores, and stolen time. That said `NO SLACK` for 600 and 1,500 players, at 91% and 103%, and both losses were carried with room to spare.
A gate sleeps often, so the scheduler lets it go ahead of a program that does not, and its thread's busy time already includes any wait. We took that out again.
