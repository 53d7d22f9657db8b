# The cost of a packet

## The problem

Every player gets a packet in every tick, and the measurements before the design said that this, not physics, is what
a show costs: 730 players for a core with a WebTransport library, 1,260 with its protocol layer driven directly. The
aim was 2,000.

All figures here are CPU time from `crates/transport/examples/cost`, over loopback, on a 32-core computer whose load
was 40 to 70 from other work. They cannot be compared with those earlier ones: the same library does much better here.
The players of one process share a UDP socket, which makes their end cheaper; the gate still sends each packet by itself.

## Options

1,000 players, 30 frames of 1,100 bytes down and 20 inputs up a second, three runs each, alternated. The players' end
is ours in both.

| The gate stands on | Players for a core | KB a connection |
|---|---|---|
| `web-transport-quinn`, a task for each connection, one thread (commit 03a348c) | 1,784, 1,915, 1,921 | 58 to 61 |
| `quinn-proto`, driven by one loop | 2,796, 2,384, 3,212 | 28 |

We kept the second. It also lets the gate's logic, its mesh and its players share one thread with no queue between them,
and the same code is the client's end. The price is about 130 lines of HTTP/3 on top of `web-transport-proto`.

## What is in it

- **Acknowledgements wait for a ride,** up to 150 ms. Nothing is retransmitted, so there is no hurry. The peer must be
  told, or it takes the wait for loss; QUIC has `max_ack_delay` for that, quinn has no setting for it, and we add it to
  the transport parameters on their way to TLS. With 10 inputs a second, two runs each:

  | Who holds acknowledgements | Gate | Players' end |
  |---|---|---|
  | both | 2,911, 3,258 | 3,000, 3,240 |
  | only the gate, roughly as with a browser | 2,682, 2,686 | 2,440, 2,440 |
  | neither | 2,582, 2,680 | 2,400, 2,430 |

  We expected more. It is 8 to 18% at the gate, and nearly all of that comes from the client's holding, which a browser
  will not do.
- **No timer for each connection.** Deadlines sit in one array that is swept every 10 ms.
- **A busy gate is not woken by packets.** It looks every millisecond. We did not measure this apart.
- **No `sendmmsg`.** In a profile of a real gate, all of `sendmsg` was 14% of its time, and that includes delivering the
  packet over loopback, which batching would not save. So we stayed with `quinn-udp`, and wrote no system calls.

With real state, in club.toml with two gates, a gate takes 0.54 cores for 1,000 players: 1,850 for a core, short of the
2,000 aimed at. The profile is flat: apart from the scheduler, no function takes much over 3%.

## Shared connections

| | Players for a core, gate / players' end |
|---|---|
| WebTransport, 100 to a connection: still a packet for each frame | 7,240 / 7,390 |
| WebSocket, 500 to a connection | 37,200 and 40,500 / 42,000 |

Two such gates at once carried 40,000 players' frames, 1.3 GB/s, and 1.2 million inputs a second, on one core at each
end. The socket is read 128 KiB at a time and fed to TLS from memory, so that one system call moves many records.

## Congestion control

The first measurements had shown quinn's defaults to queue seconds of frames under loss. A frame's rate is fixed, and a
late frame is worthless, so our window is what 300 kbit/s puts in flight over the least round trip seen plus 300 ms. Loss
does not shrink it; a growing queue fills it, and then the oldest waiting frames are skipped. Through a UDP relay, 30 s each:

| Path | Frames' age p50 / p99, library's defaults | Ours | Frames that arrive, ours |
|---|---|---|---|
| 300 ms round trip, 2% loss | 427 / 4,119 ms | 151 / 156 ms | 97.9% |
| 600 ms, 10% loss | not run | 301 / 305 ms | 89.3% |
| 100 ms, only 150 kbit/s, endless queue | 8,495 / 15,008 ms | 908 / 942 ms | 55% |

The last row is a miss: bounded, but not fresh. The cure there is for the gate to send smaller frames, and it is not told to.
The same path in simulated time first gave 1,040 ms against the test's 1,000, and the limit was wrongly raised to 1,200. Two frames
could wait inside quinn, where they can no longer be dropped. With one, the worst is 978 ms, and the limit is 1,000 again.

## Wrong guesses

- **A fixed millisecond for handshakes in each turn.** A loop that is busy sending turns seldom. When half of 2,000
  WebSocket players reconnected, turns took 24 ms, and two seconds later not one was back: the second halves of
  handshakes also queued behind everyone's first. Now slices grow with the turn, and begun handshakes are finished first.
  The same 1,000 are back in 1.9 to 2.4 s (WebSocket) or 1.6 to 1.7 s (WebTransport) at a gate that is already at two thirds
  of a core or more, while the others' frames are 24 and 11 ms old at p99 (`--stampede`).
- **"Writing to a buffer cannot fail."** It can, once TLS has failed. The first real browser that refused our self-signed
  certificate ended the gate. We had a test of just that refusal, but it stopped as soon as the *client* had given up,
  before the gate read the alert. It now waits for both, and the players' port has fuzz targets: `gate_port`, `http3` and
  `session` have each run 10 million inputs without a finding. They do not get inside a completed TLS or QUIC handshake.

## Tickets

Ed25519, so that gates hold no secret. A check takes 43 µs, so 4,000 joins a second are a sixth of one core across all gates.
We took `jwt-compact` because `jsonwebtoken` brings either an RSA crate or `aws-lc`, or needs a provider installed for the
whole process.
