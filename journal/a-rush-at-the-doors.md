# A rush at the doors

## The problem

`festival.toml` brings 250,000 at 10,000 a second. On 100 shared machines, with 71 gates of 4 threads and 14 shards, the doors shut at 31,868 after 7 s.
Ticks went on until 24 s, and then stood still for good. Only 10,606 were ever told no. That breaks P9: those outside stopped the show for those inside.

| What parts tried to send, in a second | Festival | 100,000 (10 shards) | Full house |
|---|---|---|---|
| `Heard` | 59,000, 3,212 MB | 32,000, 17 MB | 6,400, 7.7 MB |
| `SessionRequest` | 42,000, 709 MB | 580, 2.1 MB | 650, 1.0 MB |
| `Submit` | 483,000 | 183,000 | 20,000 |
| `NotLeader` | 36,000 | 23,000 | 555 |

The logs give the order. The control group first lost its leader 0.4 s *before* overload was declared, with the shards at 42%, and changed it again and again from then on.
The shards rose to 95% over the next 19 s with nobody more inside, and to 173% by the end. So there were two collapses, and each fed itself.

## Causes, and what each change gains by itself

The counts are of one real gate in virtual time (`cargo test -p quayside-gate rush`), to one replica.

| Cause | Change | Case | Before | After |
|---|---|---|---|---|
| Every unanswered join was repeated, with its ticket, each 200 ms and at each change of leader | A thread has a trickle, and more only by the leader's grant | 1,500 wait: tickets a second | 7,500 | 160 |
| Each thread had its own stream of requests | The backend gathers them | 4 threads: packets a second | 400 | 100 |
| One repeat sent the whole request to the followers, and each replied | Ten such copies a second | The same, to a follower | 400 | 10 |
| A newcomer's standby or partner was reported to every replica of every shard, five times a second | Beyond 64 on a thread, each is in one report of four, and is then forgotten | 1,000 stand by: names a second | 5,000 | 1,250 |
| While no tick was final, each gate that a player had tried reported them for ever | Only the first 64 who have gone are kept | 2,000 have gone: names a second | 10,000 | 320 |
| A resend whose window had closed sent every shard's batch off at once | It takes only its own | Batches a second to a sound shard beside a silent one (152 if both are sound) | 404 | 166 |
| A slow leader drew a resend from each thread every 10 ms | Twenty a second, after a burst. This count includes the row above | The same, to the silent one | 440 | 222 |

A report of 54 KB is about 9,000 names, so 284 threads were naming some 2.5 million, of 250,000 players. Most of `Heard` was thus of gates that had been given up.

A newcomer who waits for the allowance is told `Backlogged` by the gate, and so stays there. One who is in goes first, and their first resume needs no allowance.

## The ceiling

The leader grants 200,000 names a second, and a ticket counts as four. With the trickles of 284 threads that is 95,000 tickets a second, or about a tenth of what 218,000 drew before.
Its worker checks about 20,000 a second, so more would gain nothing. A rush of 15,000 a second through a few gates needs most of those grants, with its partners.

The leader's session code was fed 96,000 tickets a second, of 218,000 players at 71 gates, for 8 s of virtual time. This is its thread's CPU time, in one run of a test build on a very busy computer, with no packets:

| Newcomers are | Of a core | Longest time in one tick for handing out checks and expiring joins |
|---|---|---|
| Turned away, 19,200 a second | 46%, then 42% | 20 ms, then 4 ms |
| Kept waiting for places | 34%, then 33% | 64 ms, then 43 ms |

The second figures are with an expiry that no longer looks up everyone who is queued. Both have at most 32,768 unchecked tickets, where 71 gates could have had 145,000.
The 43 ms came in the first 4 s, and the last 4 s took 15 ms in all. It is probably the moment at which 65,536 wait, and all unchecked tickets are dropped. That is not mended.

## What was not done, and wrong guesses

- **Those in the queue were thought to be reported to the shards.** They never were: `Queue` is read as `Join`. A test now holds that.
- **To report no standby and no newcomer's partner** would end the growth altogether. But a gate cannot tell whether a standby has a body, and the protocol promises that its packets count.
  Such a connection still costs each replica 1.25 names a second: 270,000 if all who were outside had one, against 13 million. To ask the control group would load the part that is slow.
- **A fixed rate for each thread** needs no grants, but what 284 threads may send would starve a venue of two.
- **A window that answers refill** keeps the leader fully busy by design, and that thread also seals ticks.
- **Repeated inputs were thought to go to the followers.** Only urgent inputs and probes do, on the beat. With 100,000 those were 23,000 of the 98,000 batches above the beat, so the rest went to leaders.
  Probes are how a dead leader is left in time, and are as they were. So are hails, at 20 a second from a gate to a replica.
- **A price.** Say that over 64 callers of one thread have fallen silent during one outage, and a shard's next leader has restarted since. It dates the later ones' lapses from their last packet on a seat, or their last input.
- A refusal is still logged, and takes a check of its ticket. So about 20,000 a second can be told no, and the others wait for that.

On 100 machines [the festival then no longer stood still](a-hundred-thousand.md#what-happened).

## The limits on joins and sessions

### Coming and going

- **A join** is decided when a tick's events are sealed, up to 512 in a tick. The leader checks the ticket itself, on another thread, so a gate cannot admit anyone.
  The joiner lands in their area while it has room, at six to the square metre, and otherwise on the nearest free ground. If there is none, they wait.
- **A newcomer waits for a place.** The leader tells their gate that they are queued, and the gate says `Backlogged`, so that they do not try another.
- **Gates ask no faster than the leader allows.** Each of their threads may name 640 sessions a second, and the leader grants 200,000 more among them all. A join counts as four.
  A resume is asked once without waiting, and its repeats go first. Newcomers take turns, and are told `Backlogged` meanwhile.
- **A player has one body at a time,** so a join waits until their last body has gone. Once a world has used 4 million body ids, a player gets
  8 new bodies at once and then one in 10 minutes. Ids are rationed to last a century.
- **A leave** is logged first. The body's shard then closes it, and the body goes after its last accepted input.
- **An absent player is shown out** after at least 90 s in which no gate has reported them. Time in which the venue itself is down does not count, and a change of leader starts the count again.

### Seats

Gates report their players to the control leader every few seconds. A ticket that is seated on more than six gate threads loses the further seats, and gets new ones only slowly for a minute.

### Sessions

The log records which session has each body, and for two minutes how each session ended. So a session begins once and has one ending, whichever gates hold copies of its hello.
A player with 100 endings in that time, refusals apart, is turned away as `TooOften`. One with 160 of any kind is refused only once a second. Spectators' sessions are logged too, up to 262,144 at once.

A **resume** is answered from the leader's memory, once a majority have shown that it lacks no entry, and logs nothing. A join by a player who has a body is a **takeover**, and raises the body's *epoch*:

1. The control group logs it, and tells every gate that the older session is replaced.
2. The body's shard logs a **fence**, 65,536 past the highest number that it has answered. Gates pass each input on with its session's epoch. From here on
   the numbers up to the fence are the older sessions', whose new inputs are refused, and those after it the newer's.
3. The newer session is welcomed, with the fence as its `last_input`. If that is past 2^31 it gets a new body instead.
