# An intent as a lease: built, and taken out

Commit 661c6cd2 has the code. The page describes that commit, and its [last section](#why-it-was-taken-out) what stands in its place.

## The problem

P6 says that a silent player's intent ends within 2 s. [At first](when-an-intent-ends.md) gates told the shards whom they heard, and a shard logged a *lapse* for anyone
silent. After three bugs' worth of repairs, it still gave wrong final state in three ways, each seen on real processes or in the log's tests:

- After a power cut nobody knew who had been silent, and a body walked on for up to 5 s ([bug 156](bugs/bug-156-a-silent-player-walks-on.md)).
- After a lost majority, inputs of the outage lay up to 120 ticks in the future, and no lapse was logged before them. Silent walkers went on for 65 to 130 ticks.
- A client that took over a walking body kept the old intent alive with its pings: 26 m in 20 s, and for good.

Ending an intent took knowledge that was not in the log.

## The choice

In version 6 of the rules an intent to move ends 57 ticks after its input. Clients renew it with ordinary inputs. The count is in six spare bits of the body, so neither
`Body` nor `Input` changed shape. The condition was that no held key stops on a line that played before.

### Inputs that are ahead of the world

A lease from the stamp is not enough. An input stamped 30 ticks ahead would hold for 2.9 s, and one from an outage for up to 5.9 s after the venue's return.

| Option | Why not |
|---|---|
| A lease of 30 ticks | A stall of a second would stop a key, and outages would remain. |
| Restart the schedule after the last tick that may have an input | The venue would come back 90 ticks or more behind. |
| At a restart, void the intents of all earlier inputs | An acknowledged stop would have no effect. |
| At a restart, log an ending for each body | Gates and clients go on sending old stamps afterwards. |
| **The shard shortens the lease as it accepts the input** | Chosen. It needs no state, clock or timer. |

The lease is cut to end 60 ticks after the control group's first open tick, by a *note* in the input's own tick. An input with no lease left is refused as early. The control group runs three
ticks behind the clock, which is why a lease is 57: then a true stamp needs no note. While that group elects a leader, near players' inputs each get one. That was not measured at full house.

### Keeping a held key down

Keys that stopped, in four simulated shows of 24 players who each hold one (48 with a slow shard), 15 to 300 ms away. A dash was not run.

| | Lapses in the log | Renewals only | With rescues |
|---|---|---|---|
| A gate dies, stalls or drains; a leader dies | 0 | 0 | - |
| 300 ms, 40 ms of jitter, three packets in ten lost | 0 | 12 | 0 |
| The same, and a gate dies | 0 | 12 | 0 |
| The line gets 200, 400 or 700 ms longer each way | 0, 0, 0 | 72, 103, 103 | 0, 0, 0 |
| ... or 1,200 ms longer | 0 | 104 | **97** |
| The program stalls for 1.4, 1.6 or 1.8 s | 2, 23, 68 | 0, 1, 46 | - |
| The line is down for 1.6 s | 30 | 1 | 25 |
| A gate and its partner die together | 23 | 26 | - |
| The control group has no majority for 1.8 s, or 6 s | 0, 0 | 22, 0 | **22**, 0 |
| A shard has none for 1.8, 3 or 6 s | 0, 0, 0 | 0, 36, 52 | -, -, **55** |
| A shard can decide only 100 or 60 inputs a second | 0, 0 | 55, 178 | 0, **57** |

Our first guess was that renewing every 250 ms, and every 100 ms when in doubt, would do. It does not, because a ping counted however late it came, and an input does not. When a line gets slower,
every input is late until the clock has measured it. So a client that knows of no acceptance for half a lease sends *rescues*: renewals that are stamped ahead. At first those were also
copied to the partner at their own last chance, which held back the copies of later inputs, and one key stopped with a dead gate.

A slow shard took most tries. Here 48 players make 380 inputs a second, and it can decide 100:

| | Intents that lapsed |
|---|---|
| Renewals only | 101 |
| Rescues, and the shard serves first the bodies that have long had no input | 2 to 55, by the thresholds |
| The same, for rescues alone | 41 to 85 |
| The gate picks those inputs, and sends them as `Expiring` | 4 |
| Only those with half their window left | 1 |
| Kept for 500 ms, and served in order of arrival | 67 |
| **Kept for 500 ms, and served newest first** | 0 |

Choosing at the shard could not work: a leader that is behind drops most messages unread, so it never saw the rescues. A trace showed that, after three rounds of tuning thresholds had not.
The first row is from a show whose overload began later. `Expiring` is not charged for being read in the simulator, which is a twentieth of an input's cost.

### What got worse

A key now pauses, and walks on by itself, if the log can take no renewal for 1.9 s. That is so when a group loses its majority, when a line suddenly gets over a second longer, and when a shard can decide
little more than one input a second for each player. The log cannot tell such a player from a silent one, which is the very doubt that made bug 156.

Two more cases are **still open**, and four of the simulator's tests of gates fail on them:

- A far player loses their gate, and at once the one that they were moving to. A hello at a third gate used to count. An input must wait a round trip more, for the welcome, and the lease
  runs out meanwhile. The cure, which is untried, is to send inputs with a resuming hello, and have the gate keep them, with their time of arrival, until it has seated the player.
- A line of 300 ms suddenly gets 400 ms longer and loses three packets in ten. Only the first few rescues can then be in time, and in at least one show none was.

## Costs

By arithmetic, for 40,000 players and groups of three.

| | Before | Now |
|---|---|---|
| Gates to shards, about who is there | 600,000 entries a second, about 4 MB | 40,000, about 0.1 MB. Twice as many, in both columns, with partners |
| Such messages from a gate's thread to each replica | 5 a second | one in 3 s, only so that nobody is shown out wrongly |
| Packets from a player who only holds a key | 2 pings and 2 keep-alives a second | 4 renewals, and their copies if the player is far |
| Their inputs in the log, 12 bytes each | 0.7 a second | 4. A player who acts four times a second or more adds none |

The gate and the log are about 400 lines shorter, without tests; the step is 50 longer, and the two clients 30. Eight named durations went from the servers, and three came. Each client lost two, and gained two and two leads.
The shard no longer scans its accounts, listens after an election or holds its seals.

## Why it was taken out

The condition was not met. Six of the simulator's tests of gates failed, and one of concerts, in a run that was stopped before half of the suite. Four of those were traced to keys that stopped. P6 and its oracle
had had to excuse a venue that waits. And the mechanism that was to replace patches had grown its own: notes, rescues, `Expiring`, and six times the logged inputs for a held key.
The root is that a packet shows a player to be there however late it comes, and an input does so only inside its window.

The three faults were mended within the lapses instead, by two rules.

| Rule | Mends | Before | After |
|---|---|---|---|
| Where gates know nothing of the session that gave an intent, its last answered input stands for its last packet | A power cut after 0.3 to 2 s of silence, 35 cases | Over 60 ticks | At most 60 in each |
| The same | A body that is taken over | Walked for good | Stops within 60 ticks |
| A lapse does not wait for inputs that lie ahead. Each of those takes effect, and is ended by the next scan | Silence just after a wait | No lapse until after the last input | 45 to 60 ticks |

The first is a lease, but only where there is nothing better, so no line that plays is touched by it. Its cost: after a power cut a held key stops up to 1.5 s sooner than before, until the player is back,
and a client of one's own that never repeats its intent can be stopped in the 0.3 s before the cut. Nothing is added to the path of an input or a seal.

**Not built: a lease that the shard renews** for players whom gates hear. Doubt would then stop a body where today it holds a seal, which would delete the listening after an election.
But it logs an entry for every held key, and it stops those who were heard during their shard's outage, which P6 forbids.

## Both, on real processes

An independent check ran TypeScript clients against d39c311a and the lease, side by side and once each.

| | d39c311a | The lease |
|---|---|---|
| Keys that stopped: 600 ms away, three packets in ten lost, a line or a program that stalls for 1.3 s, or a gate, leader or machine that fails | 0 | 0 |
| The way down is dead for 3 s, or for 5 s, ten times each | 0, 0 | 6, 10 |
| A queue of 1.2 s on the way up, ten times | 0 | 10 |
| The most ticks that a silent player walked on, with every gate paused for 1.8 s | 38 | 79 |

The last was a rescue that waited for the log, and then got a whole lease. The page's prediction also let a rescue undo a later stop.

**The mended lapses left part of the second fault.** Its script passed, as it counts only ticks at full pace. But a walker makes ten inputs a second, and if their last was one of the wait, each of those that lay ahead set the body off again.
The audit's `nobody-walks-on` measures the distance: 1.71 m after the 2 s, where a body that only slides goes 0.25.

| Option | |
|---|---|
| A lapse in the tick after each such input | Not built. At 30 inputs a second there is no such tick |
| A lapse that names a number, and voids the intents up to it | Not built. It needs new rules, and an accepted input would move nothing |
| **Refuse as early an input that moves its body, if it is over 56 ticks beyond the control group's seal** | Chosen. No body of that story then went over 0.25 m, in one run. A stop is still accepted for 4 s, and a held key needs no input to hold |
