# Trunks that redial

[The cause was found later](why-a-connection-stood-still.md), and the redial was taken out.

## The problem

The best run of the peak on shared machines was [void for its relays alone](a-full-house-on-shared-machines.md#the-sixteenth-question): some packets left 5.3 s late, while no bot was over 0.31 s behind.
A later full house had 5.1 s, at 28 s, on one sound machine. Our guess was that bots which move, tens of KB each, had queued ahead of the packets.

## The guess was wrong

A bot that waits in a trunk misses its turns, and those are counted when it arrives. So a queue of bots makes bots as late as packets. We played both causes: 600 players on three gates, each in a network namespace, and one gate drained at 7 s.
A proxy stood in for the tunnel, as the kernel had no `netem`. Old and new ran at the same time, once each, on a busy computer. Figures are the worst, in ms.

| The trunks | Before: bots behind | Relays late | After: bots behind | Relays late |
|---|---|---|---|---|
| On the fleet | 307 | 5,325 | | |
| One machine's open connections stand still for 5 s | 92 | 4,992 | 36 | 181 |
| 8 Mbit/s each | 3,174 | 3,149 | 704 | 685 |
| 20 Mbit/s each | 845 | 810 | 461 | 310 |

Only a connection that stands still looks like the fleet's run. The way itself was open there: all pairs of machines exchanged probes, none was lost, and the slowest took 157 ms.
**We do not know why one connection stood still.** Four of TCP's doubling timeouts from 350 ms make 5.25 s, and five lost SYNs make 5. We read our own code for a lost wake-up, and found none.

At 20 Mbit/s both runs were still void, by the 99th percentile. A third of that crowd moves at once, and each bot is behind while it travels.

## Options

| Option | Verdict |
|---|---|
| Bots on a connection of their own | It cures only the cause that the fleet did not have. And news for a bot relies on following it down one trunk |
| Cap TCP's timeout | `TCP_RTO_MAX_MS` needs Linux 6.15, and its least is the second that voids a run |
| Datagrams, with our own resending | It would need its own congestion control, on tunnels that are the first thing to fill |
| Resend by way of a third machine | It also survives a dead link between two machines, which no probe has shown. It doubles what a slow machine is sent |
| **Number the bytes, keep what is unconfirmed, and dial afresh after 200 ms without a receipt** | It does not matter why the connection stopped, and the fault may even be ours. The second row is its gain |
| **At most eight bots under way on a trunk** | The receipts give that count. A bot that waits plays on where it is. The last two rows are its gain |

- Patience grows by half of 200 ms with each redial. Fixed patience would never finish a handshake on a way whose queue is longer than it.
- Time is counted in writes, so a process that its host has stopped does not blame the network.
- Only a dialler hangs up. So the end of a connection that we dialled still means that the other process has gone.
- The first version ended a process when nothing was unconfirmed. Pings never stop, so every run lasted 30 s longer. It now waits only for its last word.

Each redial is in the bots' log, and so is any packet that is a second late.

## Not built

A trunk is written every 10 ms, to eight machines or more. By arithmetic that is up to a third of the packets of a gate's machine. Writing only when a letter's time is near might halve them, but it spends the slack that hides a host's stalls.
