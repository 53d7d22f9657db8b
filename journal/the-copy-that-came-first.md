# The copy that came first

## The problem

On a fleet, bots share their gate's machine. In one full house 21 ticks were late, 7 of them only because a bot read them late, while the 300 witnesses on other machines had none later than 451 ms.
A real player does not stall with their gate, and a partner is there to cover for just that. We read the bots against the words of P3 and P4, and found that they hid what partners do.

| | What the bots did | Erred | Now |
|---|---|---|---|
| 1 | A partner's copy of a tick is read on the partner's machine, and relayed. A bot that woke from a stall read its own gate's later copy first, and that one counted, both for the time and for whose gate it was | Against the venue in time, and either way in the gate | A receipt stays open for 32 ticks. The gate is the first sender by the kernel's stamps, and the time is the first reading of any copy |
| 2 | The same for answers. And an answer to a copy, from before the original went, counted as 0 ms | Both ways | An answer that misses the guard is held for a second. An earlier one is timed from the copy |
| 3 | A packet for a partner waited in the bot's machine until 50 ms before it was due. A stall held up what would have been on the way | Against | It goes to the relay as it is made, up to 300 ms early |
| 4 | A relay sends at its next turn, 1.5 ms late at the median, and the copy was timed as punctual. Each that was due in a window's last moment had to be refused | Against | If a window closed in between, the relay says so. That packet then no longer puts a refused input in its window. A relay that is over 5 ms late still counts against the venue |
| 5 | A histogram's greatest value was the top of its bucket, so 299.3 kbit read as 300.7 | Against | It is exact to a tenth, rounded up |
| 6 | Machines whose clocks were 50 to 100 ms apart gave a `fail`, with 208,214 inputs "accepted after their window" | Both ways | The run is void if a probe came over 5 ms before it was sent |
| 7 | Only packets towards a gate counted as a relay's delay | A stuck relay could pass for the venue's fault | Both ways count, and a second voids the run |
| 8 | A partner's provisional frame that lacked an input was passed over, if the own gate's later one had overtaken it | For the venue | It counts |

Nothing is taken off for a bot's slow reading. If every copy is read late, the tick is late.

## Measurements

A fleet on one computer, with four gates and 30 inputs a second from each player. One gate and its bots were stopped together for 200 ms, eight times in 18 s. The venue is the same in both columns, but for [its links' windows](why-a-connection-stood-still.md).
Each cell has one run of 900 players and two of 1,600, on a busy computer. All are void, as the stops put the bots behind their script. [The reports](../benchmarks/runs/stalled-machine) are kept.

| | Before | After |
|---|---|---|
| Late ticks of 720 | 4, 18, 17 | 0, 0, 0 |
| The last player, at worst, ms | 528, 524, 549 | 383, 390, 424 |
| The last witness, at worst, ms | 438, 432, 384 | 351, 387, 420 |
| Inputs refused | 921, 2,179, 2,017 | 99, 428, 434 |
| Acknowledgement, p99, ms | 45, 46, 47 | 39, 41, 75 |
| **An input shows, p99, ms** | 52, 58, 72 | **102, 68, 162** |
| Bots' cores | 1.49, 2.28, 2.91 | 1.51, 2.23, 2.74 |

The crowd now agrees with the witnesses, who had every tick within 440 ms. **That makes the venue no quicker.** By their nature the first two rows are the gain of 1, and the refusals that of 3, but no change was run by itself.

With no stops, and a sudden lag that brought 1,200 players to their windows' edge, 74 of 135,000 timely inputs from 250 to 300 ms away were refused before, and 22 after. That is the gain of 4, in one run each.
The first of those runs also had a hold-up of 0.9 s, which was over before the lag began.

**One guard has become harder.** Inputs that are on the way when a machine stalls now arrive, through the partner, and their wait to be shown is counted. They used to set out only after the stall.
In the third run the witnesses' answers were slow too, at 82 ms, so that one was probably the computer's doing.

## Options for the first row

| Option | Verdict |
|---|---|
| Read the relays' mail before the sockets | The machine's tunnel stalls too, so the mail comes later still |
| Hold all packets for a while, and give them to the witness in order of time | Every packet is copied and leaves the cache, and no wait is long enough |
| **Keep each tick's receipt open** | 1.3 KB for each bot, and one more cache line a tick |
| Keep every answer open likewise | An input's record would outgrow its 32 bytes. The guard is a count of those over 50 ms, so only those are held |

## Witnesses

Six for each gate fell on its three threads by chance, which left one thread in eleven with none. They now choose the first byte of their first connection id, by which the kernel picks the thread.
A gate that sheds players may still send its witnesses away, so each late tick says whether any had it from that gate.

## What noting packets ahead broke

- A review found that an input which its dead gate held up no longer counted as in its window, since its copy had been noted already. It counts again.
- Two full houses of four broke P6 just after the script, for up to four bodies. By our reading, their last packets had been noted and were still with a relay when the bots ended. A last silence may now begin with the last packet that the bot sent itself, at most a second before the end. No full house has confirmed that.

## What is still wrong

- **An input for a bot's own gate waits in the stalled machine.** If it then misses its window and has no copy, it is not counted as in it, though a real one would have been. That errs for the venue, and only witnesses show it.
- A packet that a relay has been given escapes a `stall` or `reconnect` cue which begins in the next 300 ms. That was 50.
- The ages of provisional state are those of the copy that reaches the bot first, which errs against the venue.
- If the own gate's answer is quick for an original that went late, a partner's slow but earlier answer to the copy is not counted. That errs for the venue.
- A thread that stalls while it holds a group's sockets still keeps anyone else from reading them. Sending outside that lock might halve the risk, and was not built.
- **Bots cost what they did.** In a profile at 30 inputs a second no function of theirs had over 4%, the kernel had 33%, and relays and trunks about 2%.
