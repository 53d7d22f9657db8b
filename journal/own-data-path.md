# Our own data path for open QUIC connections

## The problem

Gates were three quarters of a cluster's CPU time, and two thirds of a gate's frontend was transport. In a profile of the transport alone, 63% was user space, and the cipher
needs under a tenth of that. quinn is a general QUIC. It keeps 6.5 KB for a connection, which is out of the cache by the next frame, and for every packet it asks about streams, three
number spaces and pacing. An open session of ours has only datagrams. We had [refused this work before](the-cost-of-a-gate.md), when it seemed to need a fork.

A prototype tried the other ways out, with 1,200 players of two connections each, over a veth pair, with the kernel's receiving thread counted:

| Option | Result |
|---|---|
| quinn, as it was | 552 µs for a player-second |
| quiche 0.30, or noq 1.7 | 3,900 and 5,100 ns for a frame, against quinn's 3,040 |
| aws-lc-rs in place of ring | 790 ns to seal a frame with a cold key, against 310, as its keys are behind pointers |
| io_uring | 4,250 ns for a packet out, against 4,510 |
| **Our own QUIC for open connections** | **286 µs** |
| A protocol of our own for native clients | 6 to 13% better than that, and no use to browsers |

## The design

quinn is not forked. It shakes hands, opens the session, and is all that a stranger meets. At the flush after a ticket is accepted, its connection is replaced by a `Link`
(`crates/transport/src/webtransport/lean`). The window, the backlog, the trickle, allowances, hold-ups and the holding of acknowledgements are the same code for both.

**The record is taken at the keys.** The prototype deciphered copies of quinn's packets, and a packet that it missed would have had its number used twice, which breaks the
cipher. Now quinn gets its 1-RTT keys through a wrapper, and cannot seal a packet that the wrapper has not numbered. Payloads are copied, up to 256 KiB, and are read only after the ticket.

**Nothing has to settle.** The prototype waited until quinn had nothing to send again, which leaned on quinn's loss threshold. A link inherits every frame that is not yet acknowledged, and sends it again.

**The cipher is checked, not assumed.** We seal an empty message with the key that we have derived, and TLS's own key must open it. A peer that prefers ChaCha20 or AES-256 fails that, and stays with quinn.

**Connection ids are looked up in a hash table.** The prototype put the slot in the id, which would have had to be enciphered. quinn's own ids have only 24 random bits, too few for two
issuers that do not consult each other, so ours have 48.

**A new address is followed at once,** within three times the bytes that came from it, until it answers a challenge. The prototype kept to the old address, which RFC 9000 does not allow.

**Every connection updates its keys after 200 packets.** The cipher's limit alone would bring the first update after 39 hours, so no show would ever have tried it.

## What each change gains

µs of the gate's thread for a player-second: 30 frames of 1,100 bytes out and 20 inputs in, over loopback, so delivery to the players is in the figure. It is
`cargo run --release -p quayside-transport --example cost -- --players 1500 --seconds 4`, held to four cores of a virtual AMD EPYC whose load was 40 to 80 from other work. Five rounds, in turn.

| | Median | Best to worst | By itself |
|---|---|---|---|
| quinn, as it was | 356 | 341 to 371 | |
| The link | 243 | 226 to 259 | 1.47 times |
| Fetched from memory three connections ahead, not two | 232 | 223 to 239 | 5% |
| **Datagrams sealed straight from the outbox, with no allocation** | **226** | 216 to 249 | 3%, within the noise |
| That without any prefetching | 272 | 267 to 291 | Prefetching saves 17% |
| That with `sendmmsg`, 16 at a time | 224 | 215 to 231 | 1%. Not taken. Reads already use `recvmmsg` |
| That with connections left to quinn (`--quinn`) | 382 | 371 to 388 | 7% worse than before |

The last three have four runs. In one round the computer was so busy that the gate refused handshakes. Every other run delivered at least 99% of frames.
In all it is **1.6 times**, and 12 KB of the process for a connection in place of 26.
With the huge pages that a real gate asks for, and after the repairs below, it is 192 (187 to 201) against 310 (298 to 322). A player's end that stays with quinn pays 2 to 5% more than it did.

| Other traffic | quinn | The link | |
|---|---|---|---|
| The gate, when players acknowledge as browsers do | 454 (419 to 467) | 258 (250 to 291) | 1.76, against `--quinn`, which flatters by up to 7% |
| The gate, with 50 players on a connection | 213 (209 to 231) | 168 (159 to 175) | 1.27 |
| The players' end | 381 (worst 438) | 241 (worst 262) | 1.58 |
| The players' end, acknowledging as browsers do | 533 (worst 629) | 332 (worst 346) | 1.61 |

**It misses the prototype's 1.9.** That was measured otherwise: with 78 packets a player-second and not 50, and delivery on the players' cores. It also did less, with a plain window, no probes and no backlog.

**Distance from the roofline.** In one profiled run of each:

| µs for a player-second | Kernel | Cipher | The rest | In all |
|---|---|---|---|---|
| quinn | 128 | 219 together | | 348 |
| The link | 125 | 16 | 63 | 204 |

On sockets the floor is the kernel and the cipher, 141, and we are 1.45 times that. The 63 has no large part: waiting for prefetches, copying a frame three times, and an allocation for each packet that comes.
The next large step is the kernel's, by [XDP](xdp.md). [The cost of sockets](the-cost-of-sockets.md) follows the rest.

## What failed

- **Dropping the very oldest frame was worse.** quinn holds one packet's worth that cannot be dropped, and we took that for a flaw that the link could do without. One of the old tests failed: behind a queue that grows to 3.5 s,
  six final ticks never came. Our first guess was that quinn's probes carry frames, and ours only a PING. Ours now do too, and it changed nothing there. So we ran 456 queues, of 2 to 3.8 s that grow over 0.25 to 6 s.
  Ticks were lost for good in 54 and 57 of them with quinn, in 129 with the link, and in 52 once it kept the frame that is next to leave. Which frame is kept decides when the player learns of a gap. We did not trace it further.
- **A reason for closing was lost.** A player who closes before hearing that the handshake is over puts a Handshake packet in front of the 1-RTT one. The link was given only datagrams that began with a short header.
- **quinn gives a new address a new window,** whose gauges we did not hold. So a connection that moved lost its trickle and its count of players. That was there before, and is mended for both.

A reading against RFC 9000, 9001 and 9221, made apart from the writing, found numbers, nonces, limits and ids sound. It found these, which neither the tests nor the fuzzer had. Each needs a ticket.

| Found | Now |
|---|---|
| The deadline for a peer that never acknowledges was checked at a timeout, but was not a timer itself. The test called the timeout unasked | It is a timer, of a fixed 24 s. Tests run timers only when asked |
| Four short challenges in a packet drew 77 times their bytes, past the window. Changing port back and forth drew 20 times | Both draw under four times |
| The session's request was read a second time after the takeover | It is skipped |
| A peer could update keys with every packet, or put off the takeover and make it ever dearer | An update must wait for our answer. After 64 changes a connection stays with quinn |

## Where it departs from the RFCs

- There is no pacing. Frames are paced by ticks, and a burst is at most the backlog, which on a shared connection is three frames for each player.
- Loss does not shrink the window, as [before](the-cost-of-a-packet.md). A control frame is sent again as soon as a later packet is acknowledged.
- A response to a challenge is padded only to three times the challenge's packet, and the challenge to an address that a peer has left is not padded.
- Acknowledgements wait up to 150 ms, as announced, also when packets come out of order. quinn offers `min_ack_delay`, and the link reads ACK_FREQUENCY and IMMEDIATE_ACK but does not obey them.
- No numbers are skipped to catch a peer that acknowledges what it has not had. The gate's rate is its own, so that would gain the peer nothing.
- A peer's stateless reset is not recognised once the link has changed the peer's id or address. The connection then idles out, after 12 s.

## How it is tested

| What | Where |
|---|---|
| The tests of bad paths that quinn passed, with their limits unchanged, on quinn, with a link at the gate, and with one at both ends | `webtransport/tests` |
| 300 takeovers at different moments, against quinn, with 15% loss, doubling and reordering. Packet numbers are read off the line, and must only rise. It fails if the record is made one short | `lean/tests/with_quinn.rs` |
| Key updates, the cipher's limits, 22 breaches and their codes, amplification, ids, closing | `lean/tests` |
| Chromium and Firefox through a relay: loss and reordering from the first packet, a key update, a new port and address, damaged packets, an outage, half the bandwidth, closing from each end | `web/test/quic.test.ts` |
| A peer that has the keys and sends anything from anywhere. Four million scripts found no fault in the link | `fuzz/fuzz_targets/quic.rs` |

Safari is untried, and no browser was seen to begin a key update: only quinn and our own link did.

## In a whole show

With `ten-thousand.toml`, three runs in turn on 32 quiet cores, gates took 7.7, 8.0 and 7.8 cores, against d39c311a's 11.3, 10.1 and 10.7. That includes [the cheaper frames](cheaper-frames.md).
Two of the old build's runs were overloaded, which halves their frames and flatters them.

An earlier comparison, of a build that still had the longer grace and [the bots' second thread](bots-read-on-their-own-thread.md), met a host that took an eighth of the time. All six runs were void and overloaded.
It gave 866, 667 and 673 players for a server core, against 664, 562 and 629, with 504, 288 and 145 late ticks, against 82, 353 and 435.

## A takeover that never came

A test failed in about one run of 300 on starved cores. We took it for a race in the test, and made it wait longer, and then send less at once. It still failed, with the connection on quinn for good.
A ticket had been accepted while some of the connection's packets still waited in the strangers' queue. The next try came only with the next acknowledgement, 125 ms later, by when a busy connection's record was over its limit.
The last of those packets now brings a try. The test is as it first was, and passed 6,000 runs.
That was half of it: see [the bug's page](bugs/bug-w4-a-takeover-that-never-came.md).

## The details, as built

The manual gives only what a user needs of this. These are the full rules, with their corner cases.

**QUIC at a gate** ([the manual](../docs/connections.md))

WebTransport runs on QUIC. A gate uses the `quinn` library for handshakes, and for everyone who has not yet shown a valid ticket. It then moves the connection to its own,
much smaller QUIC, which carries only what an open session needs. Clients notice nothing, and there is nothing to configure. Its packets can also go past the kernel.

| Subject | What a gate does |
|---|---|
| Ciphers | Its own QUIC has AES-128-GCM. A client that prefers ChaCha20 or AES-256 stays with `quinn`, which works the same and costs more |
| Keys | It updates them after 200 packets, and then every four million |
| Acknowledgements | It holds its own for up to 150 ms, to ride with a frame, and asks Firefox to do the same. Chromium cannot be asked |
| A change of address | It follows at once, and sends little until the new address has answered a challenge |
| Silence | It closes a connection after 12 s without a packet, or once a packet has gone unacknowledged for 24 s |
| A breach of QUIC's rules | It closes that connection, with QUIC's error code and a reason |

The transport alone takes about 230 µs of CPU time for each player-second, against 360 with `quinn`. That is for 30 frames out and 20 inputs in, over loopback, on a busy virtual AMD EPYC:

```sh
cargo run --release -p quayside-transport --example cost -- --players 1500
```

The journal has the design, and lists where it departs from the RFCs.

**Browsers** ([the manual](../docs/connections.md))

Chromium and Firefox are tested, over both transports. Chromium sends datagrams of at most 1,024 bytes, so the libraries put at most 48 inputs in a packet.

**Safari is untried.** Gates send the WebTransport settings that it is reported to need, among those of drafts 2, 7, 14 and 15. They lack QUIC's `RESET_STREAM_AT`,
which the later drafts also ask for. A browser that cannot open WebTransport falls back to a WebSocket.

If your page has a Content Security Policy, allow `https://` to the gates in `connect-src`. Chromium backs off sharply after failed WebTransport handshakes,
so the client first polls `/certificate` until a gate answers. If that is blocked, it redials only once a minute.
With self-signed certificates the browser hides the result, so a return after a long outage may be slower.
