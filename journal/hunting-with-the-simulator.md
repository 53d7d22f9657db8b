# Hunting with the simulator

[The simulator](../docs/simulator.md) found two faults in its first 1,200 seeds, and that was too good. So it was reviewed
against the promises, and then tested itself, with planted bugs.

## What it had missed

| Gap | How we knew | Now |
|---|---|---|
| A venue that refused every input, or showed nothing, counted as recovered. | Reading the oracle | Each player must play again. |
| Acknowledging before the sync was found by 1 seed in 100: all three copies must be lost in the same few milliseconds. | Planted | The oracle looks at the disks: 999 in 1,000. |
| An old disk that votes was found by none of 100. It takes three faults, on the right replicas, in order. | Planted | The ambush: 70 in 1,000. |
| Seed 588, with wrong wall clocks, stopped failing when other code changed, though nothing had been fixed. | Reading the clock | The upheaval, which made 12 of 1,800 seeds fail. |
| No show was made to go without a checkpoint for longer than a lane remembers. | Reading the script | The siege, and a planted bug that only such a show can find. |

A seed is thus a poor regression test. All that ever failed are kept, but each bug has a test of its own.

## What it found

None was a wrong final state.

1. **A stray answer was taken for a later body's** (seeds 121, 394 and five more). Numbers start again with each body.
   Answers now name theirs.
2. **A clock set back stopped the show** (588; then 144, 259 and ten more), in two ways: the next tick was due in an hour,
   and survivors were an hour ahead of the keepers. See [the venue's clock](the-venues-clock.md).
3. **A long replay barely gained on the show** (2305). Going back 22 s, it stepped about 40 ticks a second at first, and the doors
   were still shut 22 s after it went back. There were three causes, fixed together and not measured apart. A lane pulled its inputs
   again, from disk, at every handoff. It asked the next replica after 10 ms, so every disk did every read. And the
   archives pushed out the earliest checkpoint to make room, which was the one just reached, so each new understudy
   started from the very beginning. The same seed then caught up in about 3 s, and its doors were open 4.3 s after it went back.
4. **One broken link stopped the show**: that from a shard's leader to the control leader, as only leaders told of their
   progress. Now every replica does. With a machine frayed, 2 of 16 shows had restarted their schedule, and then none.
   With a leader frayed it was 3 of 16 before and after, in other seeds: a leader that has lost a whole other group
   still stops the show, until the links are back. That is not fixed.
5. **A player was welcomed back to a body that had left** (658). The log's word that they were admitted reached the gate
   very late, after they had left and knocked again, and they numbered inputs a second time. The client now refuses the
   body that it last lost, and tries another gate. The gate still cannot tell which knock an admission answers.

## A wrong guess

A player seemed to need 3.6 s to get over a gate that was cut off. They had reached a sound gate after 0.8 s, hung up on a
whim before its welcome, and turned back to the cut one. Such a player is no longer timed.

## A hundred thousand seeds

Seven failed. None had a wrong answer or state. Three were [the clock's](the-venues-clock.md), and passed with its fix alone.

| Seed | What happened | Now |
|---|---|---|
| 31488 | A player sent a leave, was cut off, joined again and acted with the old body. It left, and took the answer with it. | A leave that has been sent is seen through. |
| 17793 | The leading director's machine went deaf. It took every other node for dead 30 ms before it would have doubted itself, and gave all lots to its two deaf neighbours. Finality stopped, so it never fell behind, and no standby replaced it. | It recasts only while it hears the log, and without the log it sends no beats. |
| 48984 | Repeated faults had put most nodes on long benches. Two carried all six lots, and the doors stayed shut for 18 s after the healing. | In overload a bench ends 2 s after the node was last ill. |
| 57027 | Five lots that were no longer used had one owner, as they count for no load. Their empty passes took the turns of its real lot, and that counted as overload. | An empty lot has no passes after a second. |

We first took the last for the one before it, and it did pass with that fix, but only by taking another course. Counting its
passes by lot showed the real cause.

After the log learnt to replace slow leaders, 49,500 seeds were played again (893a1ac), and one failed. In 54727 the directors were out for about a minute while the log
went on sealing. Catching up took 19 s after the healing, the doors stayed shut for it, and one player was not back in within the 20 s. No answer was wrong. Lanes were
waiting on a disk for each portion of 30 ticks, and made 140 ticks a second. With portions of 60 the same seed on the same commit made 150 to 330, and passed, though by another course. That is a quicker
recovery, not a bounded one: while no director runs the log goes on sealing, and all of it must be stepped afterwards. With that change (5632b68), 91,840 fresh seeds all passed.

## A bound on catching up

The only bound on that backlog was the 20 minutes for which the venue goes on without a checkpoint. A story with no director for 100 s failed as 54727 had. No speed cures that, so the control
group now seals at most 20 s beyond the last final tick, says that it waits, and starts the schedule again afterwards. The leading director's beats already told it of that tick. The kept checkpoint
counts too, so a replica that hears no director stops nothing. The story passes, with every sim node gone as well.

It also means that inputs are no longer acknowledged for minutes into a world that nobody can see. The price: the schedule can now restart though no Raft group lost its majority, after 20 s in which P7 was
long broken. A shorter bound would catch up sooner, and give up on outages that lanes could have made good. We did not measure other bounds.

## Spares that doze

No show had enough nodes for one to doze. One seed in 23 now has forty more, chosen so that no seed which had failed is among them, and no dice are thrown for it. Chance hardly ever needs
such a spare: one was cast in 1,000 seeds. So a story kills the first 50 nodes of 60 at once. Finality is back within 2 s, and it found nothing.

## Shows, the oracle and features in detail

### A show

12 to 47 players, 15 to 300 ms away on lossy lines, run about in a small hall, change gates, leave and come back. Lots
hold a handful of bodies, so nearly every body is at a boundary between nodes. There are one or two shards, groups of three or five, five to nine
sim nodes and two or three gates, on three to five machines whose clocks drift. One show in 23 has forty more nodes, most of them idle spares. Most shows last 11 s, some storms 30 or 80.

| Seed ends in | Fault profile | What happens | Demanded, beyond right answers |
|---|---|---|---|
| 0 | calm | A node and a gate are added, others are drained, a barrier moves. | No late tick. Every input in its window is accepted, and no other. Nobody is turned away for overload. |
| 1 to 3 | single faults | Two faults, one at a time, never of a majority. | Finality is back within 2 s. No late input is accepted, and away from the faults none in time is refused. |
| 4 to 9 | storm | Up to a fault a second, of anyone, on a network that loses, doubles, reorders and hoards. | Recovery once all is healed. |

A fault is a **harm**, a **victim** and a **trigger**.

- Harms: kill (unsynced writes are lost, though the one under way may land), pause, slow, stutter, slow jobs, congest (a queue on its line, or on one link), retransmit (each link into it stands still now and then, in two stories),
  cut (both ways or one), a partial cut (only some links, some one way), a wiped, rewound, corrupt or full disk, a wall clock off
  by 80 ms to an hour, drain, the object store away, a moved barrier, a stolen gate's key (in one story). A wipe is also how a replica is replaced.
- Victims: from one process to a lot's whole assignment, a machine, a majority, all of one kind, or everything.
- Triggers: at once, or at the next handoff, seal, election or recovery.

Two storms in three draw from only a few harms and victims. Five patterns are added that chance would seldom find:

| | |
|---|---|
| **siege** | No checkpoint can be kept for 26 s, longer than a lane remembers. Then lanes or directors die. |
| **upheaval** | The control replicas restart while most of their wall clocks are wrong. |
| **ambush** | A minority falls behind, one of the others forgets, and the rest go away. |
| **noisy neighbours** | Replicas stutter, or their lines queue, so that leaders are replaced while they still speak. |
| **schism** | A leader of five goes on writing to one follower. The other three, who elect a new one, still hear that follower acknowledge. |

Seeds from 1,000,000 on are storms with more. In most, some ticks take up to 1.5 s to step, for whoever steps them, and nodes *hang* in the middle of a turn. In one in four
no tick is final for 26 s, and meanwhile some sim nodes and directors go for good.

Seeds that end in 46 or 96 have a *bare* siege and no other fault: then the directors die, or the third archive is wiped and the sim nodes die.
In one storm in seven the venue waits for a checkpoint after 4 s, not 20 minutes. No more disks are damaged at once than P10 allows.

### The oracle

The oracle is the simulator's checker. It steps a reference world, uncut, from the inputs that were acknowledged, and checks each promise.

| | Check |
|---|---|
| P1 | As an acceptance leaves a shard, the input is on a majority of its disks. |
| P2, P3 | Each input has one answer, from the log, for its own tick, remembered for a minute. None goes without. |
| Rollback | One frame in seven is stepped again from its final state, with each input that its owner had seen at its own tick, and must match to the bit. In a calm the owner must have seen every input that reached a gate 100 ms before. |
| P4, P7 | When each gate heard of each tick, against the schedule. |
| P5 | As any replica of a shard hands out inputs, a majority of the disks have one and the same entry at its last index. |
| P5, P8 | Every digest, final view and exact state that anyone was told is that of its own world. Each final scene has the true nearest, and the same ones as any other copy of it. The archive holds the same tick events and inputs, with no hole. |
| P6 | Ownership follows the tick events, and member hashes match. A deposed owner's scenes are tagged, and no player may receive one. |
| P6 | No intent lapses while a sound gate reads its player's packets, whatever single faults strike. That of a player who vanishes always does, and within 2 s if no fault is near. |
| P9 | Capacity holds, nobody is taken out unasked, and the doors open again by themselves. Nobody gets in before one who was in the queue when they came. |
| P10 | As a director proposes that a checkpoint is kept, a majority of the archives' disks have it. |
| P10 | No part panics or raises an alarm. Within 20 s of the healing every player has had a new input accepted, and seen its tick in both lanes, unless the venue is full. |
| P11 | No body is given to two players, and no input is answered that its player did not send. |
| Bans | With a steward in the show (`crates/simulator/src/tests/stewards.rs`): each call is logged once, as it was answered; a banned player gets no body, and theirs goes; after 1 s no gate serves them, whatever its faults. The steward also bans a gatecrasher, who keeps coming to every gate as a spectator and a standby. |

`crates/simulator/src/tests/stories.rs` adds what only a chosen fault can show: no late tick when an owner dies, players back within 2 s of their
gate's failure, joins refused in overload, and disks that stop growing. `crates/simulator/src/tests/stalls.rs` has slow ticks, long waits, and a node that computes wrongly.

### Features

Any of these words before the seeds adds to each seed's own show, as in `hunt concert changes 0 100`. With `mixed`, each seed draws its own features,
and its last digit gives its profile however large it is.

| Word | Adds | The oracle also demands |
|---|---|---|
| `concert` | Players have names, two perform, and the operator gives cues and runs, pauses and skips a set list | Each client is told every cue that held after it came, once, with the tick that it has in the generation that tells it. So it is told of each move of one that still holds. A cue is in the log once if it was taken, and never if it was refused. In every tick, the cue that holds is where a playhead is that knows only the operator's calls |
| `steward` | Bans, removals and moves | See Bans, above |
| `homes` | Three tickets are in two tabs, and three players vanish | See P6, above |
| `spares` | A replica that is dead, or has been full or slow for 10 s, starts again with an empty disk, by a real spare's rule | |
| `broadcast` | Each archive reads the live log, as for a broadcast | It reads the true events and inputs, and catches up after the healing |
| `queue` | Half of the players fit, and each leaves soon after getting in | Their order, but not in a storm, which may keep anyone away until they are passed over |
| `zones` | Six machines in three zones. A machine's fault strikes its zone | After the healing every lot has a lane in each zone, and nobody's partner is in their gate's zone |
| `rules` | The operator loads, swaps and unloads a show's own rules, some of which trap or never end, and players say words | Boards are those of one world stepped whole, and the rules are given each cue once |
| `changes` | The operator twice changes the numbers of shards and replicas | Each answer holds across the generations. Deadlines are not judged |
