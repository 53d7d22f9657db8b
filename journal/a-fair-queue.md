# A fair queue

**Problem.** A fan at a full door was told to try again in 5 to 10 s. Of twenty who came half a second apart, the first never got in. Each knock was also a handshake, and those made
[ticks late inside](admitting-against-room.md). We wanted first come, first served for 500,000, each at under a hundredth of a player's 850 µs of processor a second.

## Where a place lives

| Option | |
|---|---|
| A signed number that the client keeps | No state, but every SDK must store it over a reload, and a new leader knows of nobody until they ask. Rejected by reasoning |
| A connection for each, in order at the gates | A dead gate loses its places, and 500,000 connections are gigabytes. Rejected by reasoning |
| **An entry in the control group's state, by player** | Chosen. Nothing can be forged, as the client holds nothing. It costs about 200 MB in each replica at 500,000 |

A place is dated by its first hello at a gate, not by when the log heard, so an election reorders nobody. The log also has when each is due back, and who is missed. Only connected players' hellos stay out of it.

## What waiting costs

A visit is a handshake and a signature, about 0.45 ms, so the only lever is how seldom one comes. If each stays away for their place divided by 500 a second, nobody is late for a queue that moves that fast, and visits
grow with the logarithm of its length. With five minutes at most, 500,000 make 3,300 visits a second: a floor of 1.5 cores. We measured 3,300 a second and 1.57 cores (2.61, less 1.04 for the show alone), or 3.1 µs each, with no late tick.
They took their places at 9,300 a second. To go lower needs a visit with no handshake, such as a figure in a static file. We did not build that.

Two earlier runs were worthless. One shared its cores with compilers, and had 2,145 late ticks. In the other the load generator fell behind, gave up on its own handshakes and dialled ever more. Its 15,000 dials a second made no tick late.

The control group changed its leader twice in each of the last two runs, about 20 s apart. That is how often it writes a snapshot, which we take for the cause. It cost no tick.

## Order against speed

A far player needs up to 3 s to find a partner, and a near one 0.1 s. So the first few are called before there is room, and nobody is let past one who has waited. A newcomer for whom there is room holds nobody up, and only has that room kept.

The price is empty room. In `sold-out.toml`, where hundreds of waiters vanish, reload or give up during five faults, the venue was below its 300 for over half of the show, once for 19 s, and at worst held 61.
Each block is over within 9 s, but they follow each other.

| | Let in from the queue | Out of turn |
|---|---|---|
| Anyone is waited for until 6 s overdue, and for 15 s after an election | 340 | 0 |
| **3 s after a gate finds a hang-up, and 9 s after an election** | 423 | 0 |
| And only 1.5 s if a live gate's call has no answer (00e3f78c) | 425 | 11 |

One run each. In the third we take it that a gate which had been paused blamed its players. The second missed one guard: 3 of 2,412 inputs in one band were refused, as a gate was killed.
We rejected, by reasoning, to keep room for the absent and let later ones in. It would fill the venue at once, but whoever's gate died would see others pass them.

**What we got wrong.** A ticket was checked only as its player connected, so one that expired hours before its turn still got in. And the queue told the director of a lack of places only once they were all taken.
As its head comes in slowly they never were, and the crowd grew at a load of 97%.

## Stalling the doors

A second reading asked what one ticket could do to everyone else. It found no way to forge, share or jump a place, and two ways to stall. Both were found by reading, and are tested on the queue alone.

| Way | Before | Now |
|---|---|---|
| Wait with a good ticket, show a bad one once called, and reconnect every few seconds | The gate's word that they were ready renewed their 15 s without end, and the log never let them in | Only a checked ticket renews it |
| Be ready only while the venue is full | 15 s each time that room was freed | Time at the head with room free is counted by player: 15 s, forgotten over five minutes |

Many who vanish together are overdue together: 90 of the first 100 cost under 9.5 s in all.

We looked again at keeping only as many places as there are unheard players ahead. For the first seconds, one whose gate has died looks the same as one who has gone, and a far one needs longer than a second to be back.
So a rule that fills room within a second passes present players, as 1.5 s did above. We kept the order. We take the gap of 19 s for a chain: a gate dies at 13.5 s, waiters vanish at 18, and the control leader dies at 22, after which nobody is missed for 9 s. To log who is unheard might shorten that. It is not built.

## Those who are held

The simulator's `offered_twice_what_its_gates_can_carry` had a tick of 401 ms. We suspected rounds that wait for a final tick, or previews, as the test began to fail among those commits. We did not bisect, but listed each gate's turns.
The longest took 99 ms, for 58 packets, and about two thirds of those were no frames: pongs, refusals, and a partner's `Ready`. That was repeated every 200 ms to each held newcomer, and a long turn brings all their repeats into step.

| While a gate keeps newcomers out | Shows with a late tick, of 8 | Worst tick, ms | Let in |
|---|---|---|---|
| As before | 2 | 404 | 18 to 24 |
| One pong in four, after the first few | 1 | 405 | 24 to 28 |
| **One `Ready` in four, after the first few** | 0 | 383 | 19 to 27 |
| Both (the commit "Repeat less to newcomers who are held at the doors") | 0 | 398 | 24 to 29 |

Pongs were the most packets, so we expected most from them. But without them the doors let in more. Over 32 seeds, shows with a late tick fell from 7 to 0, the median show's worst tick from 392 to 371 ms, and the worst of all from 407 to 396.

## Knockers

Strangers had half as long as the rest of each turn, also between the slices of a round of frames. Now they get a sixteenth while frames are due, if the gate has kept anyone out in the last second. They still get all idle time.
`twice-the-load.toml`, with servers on three cores:

| | Let in | Late ticks | Acknowledgement, p99, ms | Passed |
|---|---|---|---|---|
| Before | 1,947; 2,026 | 0; 37 | 58; 146 | 0 of 2 |
| No knockers: all wait in the queue | 1,942 | 6 | 89 | 0 of 1 |
| Before, held to a capacity | 1,600 | 11 | 98 | 0 of 1 |
| Strangers last at shut doors, held to a capacity | 1,600 | 0 | 43 | 1 of 1 |
| The same, with no capacity | 2,460 | 15 | 97 | 0 of 1 |
| And 0.6 of a core left out of each computer's room | 1,345; 1,382; 1,355 | 0; 1; 0 | 42; 44; 78 | 1 of 3 |
| And strangers last while newcomers are held for places | 1,824; 1,517 | 0; 0 | 43; 46 | 2 of 2 |
| The same, and all wait in the queue | 1,330 | 0 | 42 | 1 of 1 |
| With knockers, and no room found in thinned frames, as now | 1,373; 1,763 | 0; 0 | 42; 66 | 1 of 2 |

We had blamed knockers alone. They were half of it: three cores do not carry 2,000 in time. At about 1,340 inside, gates took 1.05 cores with knockers, and 0.75 with a queue.
Without the 0.6 of a core, and with all else, 1,767 got in and 13 ticks were late.

Twice the doors opened in the middle of an overload, as the places doubled for the same crowd. We take thinned frames for the cause, so a load that is read while most gates thin now raises no place. That was not measured by itself.

## Joins in a second

The log alone, on real processes with stand-ins for gates, let in 125,000 named players in about 8.1 s, the same by way of the queue. That is its limit of 512 in a tick, 15,360 a second.
It was `log_load` with 31,250 bodies in each of four shards. With real handshakes we have not measured it.

## The details, as built

The manual gives only what a user needs of this. These are the full rules, with their corner cases.

**What holds** ([the manual](../docs/queue.md))

| | |
|---|---|
| Order | Nobody gets in before a present player who is waiting, has at least their priority, and came over a second earlier. One comes when one's first hello reaches a gate, even while the control group has no majority. Delay, gate and eagerness count for nothing after that |
| Priority | A ticket's `priority`, from 0 to 255, goes before all lower ones. A place has that of the ticket with which its player last connected |
| One place | The log keeps it under the player's id, so it cannot be forged or handed on, and any of their tickets or devices finds it |
| It lasts | A place outlives a reload, a lost line, a dead gate, an election, a restart of everything and `upgrade`. `restore` keeps only the rate |
| In an outage | Until the log has a place, the gate keeps the turn, also if it has started during that outage. It tells its partners, and gives the client a signed stub, so the turn outlives that gate and a reload. It is lost only if the gate, its partners and the client all restart. A stub serves only its own player, once, for 10 s or until two minutes after the outage |
| Absence | A player who is 6 s overdue, or called and not ready within 15 s, is passed over. If they are back within five minutes they have their turn again. Between elections, one player can keep others from free room for 15 s, and then for a twentieth of the time |
| Free room | The first 8, and one more for every 32 inside, stand ready with their partner gate, and get in with the next tick. Others need two or three round trips from their call |
| Those who do not queue | They get only room that nobody waits for |

Order comes before speed. So room stays empty while the next player is on their way, or has gone and is not yet overdue: for 3 s after a hang-up, up to 9 s after silence or an election, and 15 s after an outage.
