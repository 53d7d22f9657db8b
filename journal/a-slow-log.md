# A slow log

## The problem

`hundred-thousand.toml` [collapsed](a-full-house-with-partners.md) when its inputs rose to 3 million a second: seals were up to 4.4 s late, and clients changed gate 353,000 times.

It can be had on one computer. 8,000 players go from 3 to 30 inputs a second for 15 s, and the three replicas of the one shard share a core with a busy loop.
Everything that was meant to get round a *dead* part was set off by a *slow* one:

| When answers were late | Which gave the log |
|---|---|
| A client copied every input to its partner | Twice the inputs |
| A gate sent each again after 50, 100, 200 ms and so on | Each up to six times more |
| After 700 ms the client changed gate | Its whole backlog, from one more gate |
| The leader decided all that it had read before it looked at its clock | Longer turns, later seals, and more inputs refused, which cost as much as accepted ones |

## The options

Only the last was built. The others fell to argument.

| Option | |
|---|---|
| Longer time-outs | They are what hides a stalled gate or a lost leader, within a window of 300 ms. |
| A window of unanswered inputs at each gate, as TCP has | A gate cannot tell a slow leader from one that stalls for 80 ms, as leaders on shared machines do. It would hold back inputs that the leader would have accepted on waking. And a stolen key would ignore it. |
| **The leader sheds load, and says so** | Only it knows that its queue stands. Nothing changes until it does, so the handling of stalls and elections is as it was. |

[log.md](../docs/log.md#more-than-a-shard-can-do) has the rules. They are the usual ones: a bounded share of each turn, fair queuing by sender, newest first once the queue stands, and a budget for retries.
Serving each gate in turn is also what keeps a stolen key from crowding out the others.

## What was measured

One run each, on a computer that was busy with other work. Both are void, as the bots fell behind (see below), so their late ticks at the players say nothing.

| 8,000 players, one shard on part of a core | Before | After |
|---|---|---|
| Worst finality | 2,162 ms | 374 ms |
| Ticks late at the last gate | 338 | 0 |
| Inputs in their window that were accepted | 75.0% | 99.3% |
| Changes of gate that nobody asked for | 8,197 | 0 |

So that shard could nearly carry the crowd, and it was the copies and resends that it could not.

With three busy loops it really cannot. It then accepted 47% of the inputs, answered all, and left overload 7 s after the load fell. Nobody changed gate. But 256 ticks were late at the last gate, the worst at 1.5 s.

In virtual time (`simulator/tests/overload.rs`), 48 players make 380 inputs a second for a log that can do 300, or 100. In its two shows nobody changes gate, no final tick is skipped, every input is answered,
and overload is declared and ends within 3 s of the load. At 100, some ticks are still late, and the test allows 800 ms. At that speed one input is 10 ms of work, and so a much coarser share of a turn than on a real machine.
With the leader made to take all that it is sent, and so to warn nobody, the log that can do 300 was sent each input 31 times, players changed gate 379 times, and a tick took 5.9 s.

## A cascade of elections

That test then failed, at 837 ms. As the load begins, the leader is voted out before it has lasted the 100 ms that a warning takes. Gates send its successor all that is unanswered, and reading that
loses it the lead too. Twelve shows at 100 inputs a second, with the same seeds for each design:

| | Shows over 800 ms | Worst tick | Changes of gate |
|---|---|---|---|
| As it was | 5 | 1,382 ms | 82 |
| Twice the back-off after each election | 3 | 1,156 ms | 0 |
| A back-off that grows with the square | 4 | 1,122 ms | 34 |
| **A gate limits its retries when a leader lasts under 250 ms** | 1 | 822 ms | 1 |
| The same, and it sends the new leader only the last 150 ms of inputs | 0 | 600 ms | 0 |

The last would give up inputs that can still be accepted, whenever two elections come close together, overload or not. So we took the one before. In 28 shows with a slow, paused or congested machine it had 46 inputs refused
in their window, against 47. Fewer uncommitted inputs changed nothing.

## What an input costs

`log_load DIR 8 1 450000`, one run each, without link-time optimisation. The three replicas took 1.41 cores at 0b08bf4 and 1.47 now: lapses, sessions and lineage added little.
The leader's thread takes 1.3 µs for an input and a follower's 0.8, which includes serving 100 lanes. A fifth is the kernel, and most of the rest is waiting for memory: the table of accounts, the account, and its page of answers.
Two look-ups in trees for each input were 5% of the leader's samples, and are gone. The gain is too small to see in a run.

So a leader's thread is full at about 750,000 inputs a second here, and sooner on a slow virtual machine. The run that collapsed gave each shard 500,000 and their copies.
`init` gives a shard 8,000 players, or 240,000 inputs a second, and 100,000 players need that too: 13 shards, on 21 machines of 4 cores.

## The run's other failures

- **The bots fell 24 s behind.** A thread of bots was given up to 2,000 players on shared connections. Here such a thread is full at 30 inputs a second even with a sound log, and each machine of that run had one. It now gets 700.
- **1.4 million inputs had no answer** when the bots stopped listening, 30 s after their script. Nothing shows that any was dropped: leavers, who wait for their last answer, were still trickling out at the end,
  and a bot that is behind dials no gate. On one computer the same collapse answered every input, the last after 24 s.
- **Two intents ended while their players were heard.** We could not make that happen again, and the run's record was not kept. Had a gate's reports been lost, it would have been hundreds. The likely cause is
  a player who changes gate, is silent for just under 1.4 s, and whose hello then waits over half a second in a swamped gate or bot: until its ticket is checked, no gate can tell whose packet that is. The stampede that made it likely is gone, but that wait is still possible.

## Also found by reading

A message of over 256 KB goes on a connection of its own. A large append could so be overtaken by the next, which a follower rejects, and Raft then sends one message in a round trip. Appends now keep to one connection. We did not see it happen.

## Wrong guesses

- **That the log had become dearer.** It had not.
- **That each gate's share could be what room is left, divided by the gates that wait.** The shares then shrink within a wake, and a flood beats an honest gate. The first test found it.
- **That a model of the leader could charge for an input only when it is answered.** Deciding was then free, so no queue ever stood, which no real leader can do.
