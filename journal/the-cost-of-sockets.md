# What is left of a packet's cost on sockets

## The problem

With [our own data path](own-data-path.md) a gate took 780 µs for a player-second, and had to reach 460. In a profile of a real gate the kernel was 45% of a frontend, and the transport's
own code a quarter. No function was over 4%.

## How it was measured

Runs in turn were useless on a shared computer, whose speed changed by a third from one to the next. So the gates of **one** rehearsal each ran another build, behind veth pairs
(`tools/rehearse-over-veth`, with a program for each machine). It was `ten-thousand.toml` cut to 2,000 players, on four gates of one thread, and every such run passed. Samples of `perf` were sorted by their stacks, and divided by the
packets that the gate sent. The gate's logic, which no build changed, is the control.

A player-second is about 37 packets out and 44 in. The table has **ns for each packet out**, with all else that goes with it, on a busy virtual AMD EPYC. Each row adds to the one above.

| | Kernel: sending | Kernel: delivery to the bot | Kernel: reading | Waking | Transport | Cipher | libc | Logic | The thread | By itself |
|---|---|---|---|---|---|---|---|---|---|---|
| Packets read in place, with no allocation | 4,150 | 2,450 | 1,480 | 920 | 3,360 | 1,080 | 930 | 4,750 | 18,850 | Not measured |
| `sendmmsg`, and no needless control messages | 3,940 | 2,460 | 1,470 | 890 | 3,180 | 1,090 | 950 | 4,800 | 18,370 | 2.5% |
| Sixteen connections fetched at once | 3,940 | 2,330 | 1,470 | 900 | 2,800 | 1,010 | 880 | 4,690 | 17,680 | 3.8% |
| *Another run, on a later commit* | 3,800 | 2,320 | 1,280 | 740 | 2,280 | 880 | 720 | 4,440 | 16,620 | |
| Sockets out of epoll while the thread is busy | 3,560 | 2,180 | 1,270 | 700 | 2,300 | 930 | 770 | 4,570 | 16,420 | 1.2%, or 2.3% by the kernel's columns |

The last two rows are means of two gates each. An earlier run of the first three, without `perf`, gave 16,380, 16,330 and 15,680: so `sendmmsg` is within the noise. **Together they are about 7%.**

- **Control messages.** quinn sends a traffic class and a source address with every packet, and asks for both with every read. We use no ECN, and a socket with one address knows it.
- **Fetching.** The old prefetch asked for a connection three packets ahead, but had first to wait for its slot, for its id's entry and for its timer, one after another. Those were a third or more of the samples in its
  loops. Sixteen such loads with nothing between them are waited for together.
- **epoll.** A busy thread looks six times a tick, and never sleeps in epoll. The kernel still called into epoll for each packet that came, and for each that had *left*, under a lock that the senders' cores want too.
  Bots now do the same, which spares the gate's thread their epoll on loopback.

## Fewer packets

**Firefox is asked to hold its acknowledgements,** with the ACK_FREQUENCY frame of the draft that it speaks. Bare acknowledgements for 150 frames, from a real Firefox that sends 20 messages a second:

| Round trip | Before | After |
|---|---|---|
| 40 ms | 153 | 100 |
| 120 ms | 151 | 27 |

We expected 30 on both: it seems still to send one in each round trip. At about 3 µs each, that is 30 to 75 µs of a Firefox player's second. Chromium offers no such thing, and bots send Chromium's packets, so no benchmark shows it.
quinn drops transport parameters that it does not know, so we look for the offer's eight bytes in the hello.

**A partner's bare acknowledgements stay** ([until there were twice as many](a-partners-acknowledgements.md)), 2.8 a player-second, or about 4% of a thread. A prototype held them until 550 ms of silence. That needs a `max_ack_delay` of 600 ms, which is announced in the handshake, before anyone
knows that the connection is a partner's, and a partner may become the gate. On every connection it would make a lost CONNECT cost 400 ms more, and we add no delay. None of these was built:

| Way round | Why not |
|---|---|
| Say "partner" in the hello | A page controls nothing in it but the host's name, and an address has none |
| Hold longer than announced, and let the peer's estimate grow | It breaks RFC 9000, and each pong gives the peer a true sample again |
| Show the peer sooner that its CONNECT is lost | That takes an acknowledgement of a packet that asked for none, which quinn does not send |
| Restart the 150 ms with each packet | It breaks the RFC's letter, for an estimated 0.7 packets a second |

## A handshake

From a profile of `examples/cost` with 3,000 connections, µs for each: X25519 57, the signature 17, hashing 20, quinn 48, rustls 6, HTTP/3 and the takeover 6, and at most 51 for memory. That is **about 200, of which 94 is
cryptography,** before the kernel's share and the ticket. A full house's 80,000 in 12 s are so 1.4 cores, over all gates, in slices that players come before. The only waste that we found is quinn's walk over a first packet's padding, byte by byte:
16 µs. Nothing was changed. An RSA key would cost more than all of this, so the manual now asks for ECDSA.

## The roofline

On sockets the floor is the kernel and the cipher: 7,940 ns of the last row, or about 290 µs for a player-second on that computer. Transport, waking and libc add at most 3,770, so **we are within 1.5 times of it**.
The largest part of that is 600 ns of waiting for about 60 cache lines, half of them keys. Waking is mostly the frontend's waking of the backend, 35 µs each time in this virtual machine, and falls with fewer and fuller threads.

2,180 ns of the floor is the bots' own receiving, which loopback charges to the sender. A real card charges it to nobody here, but adds its driver, and the gate's own receiving.

Our wrong guess was that system calls mattered. Their entry is a twentieth of a send. The rest is the route, the buffer, and memory that another core had last. Only [XDP](xdp.md) removes any of that.
