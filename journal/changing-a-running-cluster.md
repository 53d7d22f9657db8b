# Changing a running cluster

## The problem

Run as a service, d39c311a stopped for ordinary work. Going from one shard to five took six steps, and stalled a show for 8 s when scripted. Three replicas could become five only by `restore`, which shows everyone out.
A build with another inner protocol stopped the venue half way through a rolling restart. The aim was one command, a stop of at most 3 s at a full house, and the old cluster left running if anything fails.

## The choices

**A new generation, and no mixed versions.** Raft's membership changes, shards that take over bodies, and hellos that offer a range of versions would each remove one stop, and each keep old code for ever.
`upgrade` already opens a generation with any layout, format and rules. So `change` is `upgrade` with the disks elsewhere: the same `Stopped` makes the same checks, and whatever `succession.rs` carries over is carried here too.

**The command computes, and supervisors carry.** The command is the new build, and so the only one that can write the new format. A supervisor is the old build. It reads its own logs, and stores files that it does not understand.
Having each machine compute its own disks would spare the command's line, but each would need every old shard's answers, and a new program that talks to its peers before it has been chosen. That was not built.

**Halt with SIGSTOP, and do not kill.** The first plan stopped the old parts. But a group that has wholly restarted needs all three replicas, so going back after a machine had died would have left the venue waiting,
in the very case that going back is for. Halted parts go on with SIGCONT: on a busy computer, a change that lost a machine in its stop went back after 74 to 334 ms.
Anything may send SIGCONT, as systemd does before it ends a service. So a part with a disk also looks for a marker whenever it has been woken, before it sends a word. That is one atomic load in each turn.

**The vote is not in the log,** which is halted by then. With plain two-phase commit a killed command would hold the venue until somebody came. So the machines of the control replicas vote, once each, and vote to go back when the command is silent.
The model tries every order of three and five voters, with any crashes and one emptied disk, and finds both planted bugs. It still blocks if the command dies between two votes and a third voter is dead.
A voter whose disk is put back to a copy from within the change is not modelled.

**The token chooses a program, and does not bring one.** Sending the program always would be simplest, and would turn a token that is pasted into a browser into a shell on every machine. `--accept-programs` does that for those who want it.

**Gates restart too.** Keeping their connections would take a gate that speaks two inner protocols, or handing QUIC state from one build to the next.

## What the stop costs

The floor is the window: the first new tick is final 0.31 s after it starts. Starting processes, setting the clock and electing leaders took 0.28 s more.

A full house's shards hold 65 s of 400,000 inputs a second: about 300 MB to read, and 80 MB of answers to write three times. By reckoning that is over 4 s on a line of 1 Gbit/s, and 1.5 s of one core.
So shards' logs are followed while the show runs, and the answers so far are written ahead. The stop sends only each window's changed pages, about a tenth. It was never measured without that.
What is left grows with the crowd: some 20 ticks are stepped by the command and again by the archives, at 14 ms each for 40,000 bodies. Halting just after a checkpoint spares up to 30 more.

`up` and its bots on six cores of a busy computer, with disks in memory. One run each:

| Bodies | Fetch | Step and build | Send, sync, vote | Start, to a final tick | In all |
|---|---|---|---|---|---|
| 1,000, all playing | 0.02 s | 0.05 | 0.02 | 0.56 | 0.65 |
| 7,963, all playing for 70 s | 0.08 | 0.18 | 0.04 | 0.66 | 0.96 |
| 15,954, at most 4,000 of them playing | 0.05 | 0.27 | 0.05 | 0.83 | 1.20 |

That is about 0.6 s and 0.04 s for each thousand, or 2.2 to 2.4 s for 40,000. **A full house was not run,** nor any real network: there the command also fetches and sends some 80 MB in the stop.
We tried to gather 40,000 bodies from waves of bots, and 15,954 got in.

Between two builds with inner protocols 10 and 11, on four supervisors with real disks and a replica that moved, it was 1.21 s with 250 players on a very busy computer. The same change, killed in its stop, had gone back first. No two builds with other rules were tried.

## What players get

| With 1,000 players, and a stop of 0.6 s | Inputs refused | Slowest answer |
|---|---|---|
| Gates are killed, and clients find out by silence | 18,332 | 3.6 s |
| Gates hang up first | 8,581 | 1.9 s |

`refit.toml` has had no quiet computer. With 2,000 players on six cores its two runs were void: stops of 0.8 to 1.1 s, half of the players back after 1.0 to 1.6 s, and the last after 2.3 to 4.8 s.
Both missed the guard on the whole crowd. With 1,000, on real disks of a computer so busy that nearly every tick was late, it failed, with stops of 4.3 and 1.9 s.

## Wrong guesses

- Playing the simulator's changes with a show's own rules drew attention to cues. The rules kept a cue that was still to come, and the new generation logs it again, so they would be given it twice, the first time too early.
  Dropping those at the opening was not enough: see [the review](reviewing-change.md).
- We expected the data to be the stop. Up to 16,000 bodies it is the cold start, and for players it is the handshakes.
- A prepared generation had a schedule that lay 60 s in the past, to make its first leader start a new one. Players who were back within 0.3 s were given it, and the first rehearsal showed final state 62 s old.
  The leader now knows a prepared generation by its state, and the schedule is of the moment of preparing.

## The details, as built

The manual gives only what a user needs of this. These are the full rules, with their corner cases.

**A switch** ([the manual](../docs/changing.md))

| Step | Ticks |
|---|---|
| Every machine is sent its file and keys. The new program tries them there, with its privileges and any new ports, and steps a known crowd | run |
| The store is seen to take every tick so far, which takes about 2 s. The log is copied, and most of the new disks are written | run |
| Just after a checkpoint, replicas and archives are halted | stand |
| The command computes the next generation, as `upgrade` does, and each machine syncs the rest of its new disks | stand |
| The machines of the control replicas vote. From their majority on, there is no way back | stand |
| Every machine puts the new files in place, and starts all of its parts again | stand |

Players stay in, with the same bodies. Their clients reconnect by themselves, and every input gets one answer: those for ticks that never came are refused as late.
Bodies stand still until their clients give their intents again, which ours do within 1.5 s. Tick numbers jump by up to 300. All else is kept as by `upgrade`.

`quayside status` gives the last stop and its length in a `STOP` line, and in `last_change` with `--json`. To see what one would cost your show, rehearse it.

**If something fails** ([the manual](../docs/changing.md))

| When | Then |
|---|---|
| A step fails before the vote | The old parts go on where they were halted, with no restart |
| The command is killed, or cut off | After 2 s the machines go back by themselves, unless most had voted already. Run `change` again with the same `--config`: it first brings your file and keys up to date with whatever they did. So do `keys` and `repair`. Until then `upgrade` and `restore` refuse a file for several hosts, and say how to settle it by hand. If you have edited one meanwhile, that is kept as `NAME.edited`, and the command says so and stops |
| The command ends while it restarts parts | The rest keep their old settings. Run `change` again: it restarts only those |
| Your own disk is full after the vote | The cluster has been changed. Make room, and run `change` again |
| The switch is not decided within `--longest-stop-s` (10) | They go back |
| A machine with a replica or an archive dies or hangs before its new disks are synced | They go back, and the show goes on without it |
| It dies later | They switch, and the show goes on without it. The command names it, and exits 1. It switches when it starts. If another machine restarts within 10 s, the venue waits until then. So it does if another voter gives up, and the vote splits |
| The store fails after it was checked | The switch goes on. The last seconds before it wait in the archives' outboxes |
| `status` says that the log stays halted | A machine cannot learn the outcome. Start those that had the control replicas. Never delete `DATA/change` |
| The new generation does not run | Mend it as any stopped venue. Do not put the old disks back: it may have accepted inputs |

The old disks stay in `DATA/parts.generation-N`. Delete them once `status` is well.
