# Bots that follow their gate

## The problem

On a fleet each bot runs on its gate's machine. It has to: 1,100 players with a connection each are 100,000 packets a second, and a tunnel between shared machines is 40% busy with 6,000.
So when a slow gate sent a player elsewhere, the bot stayed on the slow machine, and its frames now crossed two tunnels as well. [One run](a-full-house-on-shared-machines.md#the-ninth-question) sent 7,781 on, traffic between machines rose from 322 to 479 MB/s,
and bots fell 6.6 s behind. The instrument punished the one thing that the venue should do.

## First, newcomers only

| Option | Verdict |
|---|---|
| Bots on machines of their own, 50 to a connection | Tried earlier. Each tunnel carried 75 MB/s, and no player had a connection |
| Deal the crowd among the gates that look healthy before the show | Not built. The worst machines lost under 1% while idle, and 20 to 35% when full. It would also be the rig that picks machines, and not the venue |
| Move a bot in mid-show | Not built. A session, its link and its trackers would all have to be written out |
| **Hand a newcomer over when they change gate before they have a body** | They have nothing yet but a role, which every process can deal, the time at which they first asked, and the number of their last hello |

The venue decides who goes where, as it would for real players. The newcomer pays for the handshake at the new gate twice, and their wait at the door runs from their first hello.
A lost handover would look like a join that the venue never answered, so they go by TCP, and any failure ends the bots and voids the run.

## Then everybody

That left those who had joined before their gate was found slow: 17,441 were sent on in [one run](../benchmarks/runs/shared-machines/k2-peak-2b8d8997.json), and 5,944 bots followed.
The rest stayed on a machine that lost half its time, and had all their frames come through its tunnel, on WebSockets that up to 250 shared.

| Option | Verdict |
|---|---|
| Bundle datagrams between machines, and leave the bot | Half a cure. Each player's 27 KB a second still go through the worst tunnel, and the bot is still starved |
| Move the bot, and dial its gate afresh from there | The gate would see a second resume that no player makes, and a far player's inputs would wait a round trip for it |
| Move the bot with its QUIC connection | The connection that becomes its own is the partner's, which was a seat on a shared WebSocket |
| **Make every connection on its gate's machine, relay those of bots that are elsewhere, and move the bot** | Gates see nothing of a move, and every player has two real connections. Handing newcomers over is the same thing, so its own code has gone |

- **A bot is written out whole** with serde: its session, script, random numbers, witness and all that is on its link. So one tracker still follows each input, and there is nothing to join afterwards.
  Most of it is 73 KB of lists that frames are written against, which zstd packs. A group sends one bot a turn.
- **A packet for a relay leaves up to 50 ms early,** with the time at which its link would deliver it. That hides the hop and the wait for the next write, which is every 10 ms.
- **The witness notes it then, ahead of its time.** The first design noted it when it was due. But a bot that had stalled would then stamp the original late, read the answer that the copy had earned, and report an input accepted past its window.
  So the tracker now takes packets in any order, and keeps the earliest time.
- **No process ends until all have settled,** as each holds connections of the others' bots.

### What failed

The first version ran 2,000 players on a computer with a load of 120. Bots moved 3,394 times, and every input added up. But it made two false charges.

| Charge | Cause | Cure |
|---|---|---|
| P5, five times: a frame against one that had not come | News that went straight to a bot's new machine overtook, by over 16 ticks, what went round by its old one. We had judged that harmless | Each connection's news is numbered, and put back in order |
| P6, 67 times: an intent outlasted its player's last packet | A relay had sent that packet a second late | A relay says so, the silence is shortened, and a second's delay voids the run |

Twenty more runs, at a load of up to 245, broke none of P1, P2, P5, P6, P8, P10 and P11. Most of their crowd was refused, so they had only 2 to 75 moves each.

### On shared machines

`peak.toml` was played twice on a set of which a third lost 40 to 80% of its time, with gates on six cores. Bots moved 43,580 and 46,501 times.
**Both runs were void.** Slow gates sent so many to the sound ones that those machines were full, and bots, which run last, fell 9 and 31 s behind.
Bots took 1.38 cores of a gate's machine in the first, against 1.15 on an earlier set without moves. That includes 112,000 handshakes in place of 42,000, and the spinning that is described below. No run has yet measured relays in a calm show.

## Why bots fell behind

We had guessed at the decoders, at handshakes and at the record's lock. Reading the code found two rules of the bots' own.

- **A thread that was 10 ms behind dialled nobody.** That was meant to keep it from taking its gates for dead. But it also held back the script's joins, and a join that waits is counted as lateness.
  The worst delays of the runs before came at 12 s and at 54 and 58 s, just after the crowd joins and rejoins, while no read waited over 160 ms. It held back the moves that slow gates asked for too.
  Now a join is never held back, and any other dial only if the bot has not heard all that came before it was due. No run has timed this change by itself.
- **A turn played at most 8 ms of script, and none until the next millisecond had begun.** A thread that runs for less than an eighth of the time could then never catch up, however little it had to do, and it spun while it ran.
  It now plays for 2 ms of its own time. This came after the two void runs, and the only computer at hand was too full to show what it gains.

Groups on a fleet are now of 250, as a sound machine may be sent half as many again, and those who decode the whole crowd have a group to themselves.

## What they cost

The aim was half of 1.15 ms for a player and second. **It was missed: bots cost no less.** Shares are of the bots' samples on a gate's machine at the peak, in two different runs.

| | Share | |
|---|---|---|
| Comparing final views | 9%, now under 3 | Each view looked into a table of 160 KB that had left the cache. They are now listed, and compared once a tick |
| The kernel | 28 to 36% | 100 to 120 packets for a player and second, which must be as a browser's |
| Unpacking frames | about 10% | Each waits for 60 cache lines of earlier lists |
| Moves | about 7% with 1,000 a second | zstd, and fresh memory. A quicker level and kept buffers came later, and were not timed |
| Turning at all | about 19%, of which some is in the kernel's row | Estimated from a busy computer, where a thread with three players took 0.04 of a core with a turn each 2 ms, and 0.07 with one each millisecond |

Nothing else is over 2%. Turns of 4 ms might save a tenth, but add a millisecond to every age, and the guard on acknowledgements has been held with less than that to spare.
Playing the control from the other threads would save 3%, but they would have to wake at different times, and so wake the gate twice as often. Neither was built.

## What it cannot show

- Abusers and the eight decoders of each crowd stay where they began.
- A relayed packet is timed as it is read on its gate's machine, so the network between machines is in no figure but the witnesses'.
- A gate does not know that its bots are short of time, so it takes players until its machine is full.

## A fleet in detail

Each machine plays its own share, with no coordinator.

| | |
|---|---|
| Bots | Each runs on its gate's machine, at a lower priority. When a player changes gate, their bot moves there with its session and all that is on its link. `players.handed_over` counts the moves. Abusers stay where they began, as do the few who decode the whole crowd. |
| Connections | Every player has their own to their gate and to its partner, and each is made on that gate's machine. The bots there *relay* it for a bot that is elsewhere. What one machine has for another leaves in one TCP write every 10 ms. With `--players-per-connection` nothing is relayed and no bot moves, and connections to other machines are shared (`--players-per-far-connection`). |
| Relays' times | A packet is given to its relay up to 50 ms before its link would deliver it, and waits there for its time. What comes back is timed as the relay reads it. A packet that leaves late counts against the venue (`bots_relay_delay_ms`), and one that is a second late voids the run. |
| Witnesses | 300 of the bots run on machines with no other work, and share no connection. The report includes them in every figure, and gives them apart under `witnesses`. |
| Faults | Machines tell each other how their parts stand, choose the same victims from that and the seed, and each strikes its own. So a "leader" is whoever led 0.3 to 0.8 s earlier. Bots are never struck, nor are feeders except with `all`. |
| Arrival times | An input for another machine counts as delivered when it is sent, plus the shortest recent pong from that gate, up to 3 ms. |
| The report | Each machine sends its record to machine 0, which checks it. A missing record voids the run. With `--first-only-checks` machine 0 runs nothing else, so the next run need not wait for it. |

The report also describes the network. `cluster.network_per_s` has its traffic, resent segments and dropped datagrams.
`cluster.probes` says how many probe datagrams were lost or held up, and how far apart the clocks may be.
