# Before the design

From throw-away prototypes in January 2027, on shared and noisy machines: trust ratios, not times.
They were made before any of this code was written.

## Physics: a pit that presses on the stage, one thread, ms for a step

| | 8,000 bodies | 20,000 | Same bits when cut? |
|---|---|---|---|
| Rapier 0.36 (3D, `simd8`), three runs, alternated with the next row | 38 to 48 | 117 to 140 | No. With a 2 m ghost ring none of 691 inner bodies matched after one tick; with 16 m, 206 did |
| Our prototype: scalar, 4 passes, springs, no friction | 2.4 to 2.7 | 6.9 to 7.5 | Yes |
| Jolt 5.5 / Box3D 0.1 / Box2D 3.2 (discs), best run, at another time | 51 / 47 / 5.5 | 289 / 195 / 71 | not tried |

Rapier's best run at another time was 18 ms for 8,000. Its snapshot and restore took 12 to 55 ms more.
The prototype solves a simpler and softer model than these engines do.

The prototype kept positions as `i32` (1/65,536 m), found pairs once a tick by a test on the two bodies
alone, computed each pair's impulse in plain `f32` (+ - * / and sqrt only) and summed it as integers. Cut by
recursive bisection, 20,000 bodies, 30 ticks, with halos taken from the whole contact graph (so finding neighbours was not tested):

| Pieces | Halo | Body-ticks that differ, of 600,000 | Work, against uncut | Neighbours of a piece |
|---|---|---|---|---|
| 8 | 4 pairs deep | 0 | 1.2 | 4 |
| 32 | 4 | 0 | 1.6 | 6 |
| 200 | 4 | 0 | 3.0 | 7 |
| 400 | 4 | 0 | 4.1 | 7 |
| 200 | 3 | 213,748 | 2.4 | 7 |

Ten provisional ticks, inputs 1 to 9 ticks late, error against final in cm (p50 / p99). In pieces, the halo's rim coasts and nothing is exchanged:

| | Uncut | 200 pieces, halo 4 | 200 pieces, halo 2 |
|---|---|---|---|
| Jammed crush | 0.0 / 0.2 | 0.0 / 0.5 | 0.0 / 0.5 |
| Mosh pit, 2.8 a square metre | 1.1 / 17 | 2.0 / 21 | 3.3 / 29 |

If everyone's push adds up, overlap at the stage is 5 cm (p99); with effort that fades as a body is squeezed, 0.7 cm.

## A tick over 400 processes on 100 shared VMs

99 machines of 2 cores, and one of 8 that sent each process a seal every 33 ms over TCP and timed its report.
Each process worked 1 ms, reported, sent 1.5 KB to six neighbours and worked 3 ms more. One run each, 100 s, of which the second and third rows are recomputed.

| Time until all have reported | p50 | p99 | max | Ticks over 70 ms |
|---|---|---|---|---|
| Not waiting for neighbours | 48 | 187 | 275 | 28% |
| ... leaving out the 3 machines that were worst in the first half (second half) | 22 | 52 | 99 | 0.2% |
| ... first of two copies on different machines | 16 | 67 | 143 | 0.9%, in bursts that hit many machines at once, so probably the sender's own stalls |
| Waiting for neighbours' halos (a 240 s run gave 25%) | 49 | 229 | 314 | 32% |

When nodes wait for halos, a slow machine's lateness spreads to all the others, so lateness alone does not name the culprit: time each node's own share.
Copies that feed halos were not tried. `fdatasync` there: p50 1.4 to 3.2 ms, p99 7 to 28, max 90; the worst machines lost up to a fifth of their CPU time to the host.

Between two such VMs at an MTU of 1,500, UDP lost half of 45,000 packets a second (15,000 got through nearly whole); TCP carried 45,000
messages a second. So at full house run the bots on their gate's machine, and batch between machines.

## The log: 3 replicas on loopback, synced, 1,000 batches of 2 KB a second

| Engine (heartbeat, election in ms) | Commit p50 / p99, ms | Gap after the leader is killed, median / max | Notes |
|---|---|---|---|
| `raft` 0.7 + `raft-engine` 0.4.2 (4, 20-40) | 1.4 / 4.0 | 30 / 41 ms | No I/O of its own. 12 MB/s in one group: 1.7 / 3.5 |
| `openraft` 0.10.2 + `raft-log` (4, 8-14) | 2.7 / 5.8 | 43 / 47 ms | Better kept, but turned writes away after 16 ms stalls |
| etcd 3.4 (4, 20) | 2.6 / 8.4 | 37 / 46 ms | Twice the CPU; a second program to install |
| NATS JetStream 2.15, synced | 3.6 / 25 | 7.0 / 8.0 s | Misses the 2 s |

Such time-outs were stable on loopback; on the VMs above they are untested. `raft` builds with no default features and
`protobuf-codec`; that brings RUSTSEC-2024-0437, so never parse it from a stranger ([advisories](../docs/advisories.md)). It draws one random number: for a seeded
simulation call `set_randomized_election_timeout`. Sync on a thread of its own. With all of the first three, a killed leader plus a rewound follower
elected a leader that lacked acknowledged entries.

## Players' connections: 2,000 on loopback, 30 packets of 1,000 B down and 20 of 40 B up a second

| Transport | Players for a busy core: server / bots | KB a connection |
|---|---|---|
| `wtransport` 0.7 | 640 / 560 | 89 |
| `web-transport-quinn` 0.13 (`aws-lc-rs`), an endpoint for each core | 730 / 720 | 54 |
| `quinn-proto` driven directly with `sendmmsg`, no HTTP/3 | 1,260 / 830 | 27 |
| WebSocket over TLS (`tokio-tungstenite`, `read_buffer_size(2048)`) | 860 / 970 | 28 |
| Bare encrypted UDP, the floor | 2,950 / 3,600 | 1 |

- 300 B cost the same as 1,000 B. Overload is a cliff: at 800 players a core, inputs waited 400 ms.
- At 300 ms round trip and 2% loss, quinn's defaults (Cubic, 1 MiB datagram buffer) delayed state by 3.9 s at p99; a fixed 32 KB window and an 8 KB buffer, by 154 ms.
- Headless Chromium connects with `serverCertificateHashes` (dial 127.0.0.1, not localhost). Datagrams held 1,169 B. three.js drew 40,000
  instanced capsules in 1 to 4 s a frame without a GPU, so draw on demand in tests.

## What others have reached (their claims, not our measurements)

Improbable's Morpheus claims 40,000 in one world and has shown 20,000 bots, with colliders on only the 35 nearest; it sends 50 to 100 actors at
30 Hz, up to 1,000 at 10 Hz and the rest as background. EVE Online reached 6,739 in one system, at a tenth of real time, and has duplicated ships under load.
GGPO and GGRS rewind at most 8 frames; Photon Quantum keeps verified and predicted frames apart, as our two lanes do. Rapier and lightyear have both had
rollback broken by hidden solver caches. Box2D splits at most one island a step. Zoltan advises geometric cuts for contact problems, and ParMETIS puts a price on migration.
Time Warp's rollbacks can cascade without bound when they cross nodes. Tonge et al. (2012) show how mass splitting keeps a Jacobi solver stable.
