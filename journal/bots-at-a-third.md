# Cheaper bots, and a control to keep them honest

## The problem

Bots cost 1,120 µs for a player-second, about as much as the servers. 32 cores could not rehearse 10,000 players soundly, and the aim was 25,000. That needs 370 µs.
Cheap bots are easily kinder ones, and then every figure of the servers is wrong. So the control came first.

## The control

One bot in fifty stays as all were: on quinn, each packet by itself, a turn each millisecond. Beyond that, its session gets every message whole and at its true time, as a real client's does.

| To compare the kinds by | |
|---|---|
| Totals for each kind, within 5% | Forty controls with uneven rates differ by 2% from chance alone, and one on a failed gate by far more |
| Medians over players, within a fixed share | It needs another share for each size of crowd |
| **A sign test on each player's mean** | It needs nothing of the distribution, and gives no verdict where there are too few |
| The whole `Client`, with its thread and socket | Not built. It has no emulated link, and 40,000 players would need 800 threads |

**It found a fault at once, in a short cut that was old.** A bot's session was given frames and answers only at its next tick, but was woken between ticks to repeat inputs. So it repeated
some whose answers had come. Gates were loaded a little more than players would load them.

| Packets sent a second: bots, control | 10 inputs a second | 30 |
|---|---|---|
| Both on quinn, as before | 42.7, 41.1 | 55.9, 52.7 |
| Cheap bots | 44.1, 41.7 | 58.3, 53.9 |
| With what has arrived heard before each wake | 41.7, 42.3 | 55.5, 53.5 |

The rows are of different sizes of crowd, one run each, so compare only within a cell. At 30 a difference of 4% is left, which is inside the limit. It was not traced.

### Against browsers

1,000 players 40 ms away, with one gate and so no partner. The browsers' figures are from an earlier count.

| Packets sent a second | 10 inputs a second | 30 |
|---|---|---|
| Chromium | 37 | 50 |
| Firefox, without ACK_FREQUENCY | 40 | 60 |
| The control, which is 20 players | 36.8 | 48.1 |
| The other bots | 35.8 | 46.5 |
| What they get | 31.6 | 33.5 |

So bots send 3 to 7% fewer than Chromium. With a partner, as in `ten-thousand.toml`, they send 43.5 and get 37.2, where an earlier count at a gate had 44.7 and 37.2.
Other differences from browsers, all of them old:

- A link is emulated above QUIC. So QUIC sees no loss and no delay, its acknowledgements have one range, and a gate's list of packets in flight is short.
- A group of bots has one address and port. A gate finds connections by their ids, but its kernel finds the same route and socket each time.

## What each change gained

µs for a player-second, control included. `ten-thousand.toml` cut to 2,000 players, on six virtual cores of an AMD EPYC whose other cores were compiling, without link-time optimisation. One run each, and two
runs of one build differed by up to 15%. Each row is on top of the one before.

| Change | µs | |
|---|---|---|
| Before | 1,030 to 1,115 | |
| Our own QUIC, acknowledgements every 10 ms by GSO, 700 bots to a thread | 670 | quinn had been a third of the profile |
| Packets read and sent in batches with their players prefetched; 1,000 to a thread and turns of 2 ms; a session that is not due is not asked; views unpacked without branches | 550, 465 | |
| [Standing in](bots-that-stand-in.md), and sockets out of epoll | 480 | No cost that shows |
| Views unpacked in place, with BMI2 | 445 | From 5.4% of the profile to 4.3 |

The changes within a row were not timed apart. By the profile, the second row's batches took the transport from 112 µs to 81 and the bots' own code from 100 to 76, sessions went from 52 to 50, and unpacking from 42 to 26.
The gates took 1.30, 1.35 and 1.34 cores in the first three rows, so the bursts of acknowledgements do not flatter them.

## On a quiet computer

32 cores, the release build, `ten-thousand.toml --nodes 16` cut to 21 s, in turn with 0fe143aa. All six runs passed. The servers differ too.

| | Before | After |
|---|---|---|
| Bots' cores | 11.3, 11.4, 10.9 | **5.14, 5.28, 5.05** |
| Read delay at p99, ms | 9.2, 9.7, 8.7 | 4.2, 4.1, 4.2 |
| Packets sent a second: bots, control | | 43.5, 43.4; 43.6, 43.5; 43.5, 43.7 |

That is 515 µs, or 0.45 of what it was. **It misses the 370.** We had expected 390 from link-time optimisation, and do not know why it is dearer here than in the smaller runs. Groups were of 750 by then, and gates had several threads, which leaves GSO less to join.

Neither larger rehearsal passed, in one run each:

| | Verdict | |
|---|---|---|
| 25,000 with a connection each, who came in 7.5 s | Void | Only 5,011 were let in, and the bots fell 1.4 s behind at 7 s, when the rest were refused. See [Joins](#joins-and-the-check) |
| `peak.toml --nodes 24 --players-per-connection 200` | Void | 29,748 were let in, and the computer was 91% busy: 19.2 cores of servers and 9.7 of bots |

Shared connections gained nothing from this work: 0.72 cores for 2,000 players at 50 to a connection, against 0.69.

## What failed, and what was left alone

- **GSO as it was first written loses packets.** It joined all packets of one length for one gate. A gate's threads share a port, and on loopback the kernel picks the socket by the first packet's
  connection id before it parts them. So packets are joined only if they are for one thread, and only where the configuration says how many there are. This was found by reading, as gates of one thread do not show it.
- **Stepping sessions only when due gained next to nothing.** A frame changes a session in every tick, so it must say again when it is due. The saying is most of the cost.
- **Inputs in batches would cost the farthest band its 99.9%,** by our estimate. An input is timed before its batch leaves, and a tenth of a millisecond at the window's edge is enough. Timing it after the batch would be kinder.
  So players from 200 ms on send each packet by itself. So do abusers, whose bursts QUIC would otherwise join.
- **Padding packets to one length** would fill GSO's calls, but a gate would parse padding that no browser sends. Not built. A call takes one shorter packet at its end instead.
- **1,000 to a thread was too many.** `hecklers.toml` had 300 abusers on one, and was void. A group is now 750, and an abuser counts as eight. On a fleet it is 350: where a host took half of a machine's time,
  three threads for 1,670 bots were full beside idle cores, and fell 45 s behind. That last change has not been tried on a fleet.
- **Comparing only some views** was refused: it weakens P5, for 4%.

## Distance from the roofline

µs, from a profile of 8,000 players at 436:

| | Now | Floor, estimated | |
|---|---|---|---|
| Kernel: sending, and delivery to the gate | 96 | 60 | 42 packets. Parting one from a GSO call takes 0.65 µs |
| Kernel: reading, and waking | 58 | 35 | 37 packets |
| Cipher | 23 | 17 | |
| Transport | 61 | 20 | Mostly waiting for a connection and its keys: 28 cache lines for each packet |
| Frames: parsing and unpacking | 43 | 15 | 1,860 views |
| Sessions | 38 | 20 | The client library's own |
| Script, links, witness | 83 | 35 | A player is 3 KB, fetched in every tick |
| quinn, the C library and the rest | 31 | 20 | The control is 22 to 35 over all rows |
| All | 436 | 220 | |

No function is over 5%. What is left is memory: 1,000 players are about 12 MB, and a core's cache is 1 MB.

## Joins, and the check

5,000 players who came in 1.5 s, which is 3,300 a second with two handshakes each, were all let in on 12 cores, and the run passed. The bots took 3 cores meanwhile.
Since the doors [admit against measured room](admitting-against-room.md), that rate has done far worse: 500 of 8,000 were let in on the same cores. It seems that gates' handshakes are taken for the work of those inside.

Checking the first of those runs took 1.05 s of CPU time, with no function over 7%. Checking `peak.toml` took 16 s on 32 cores, which is the time of its replay. So the check was left as it is.
