# XDP

## The problem

[On sockets](the-cost-of-sockets.md) the kernel is nearly half of a frontend, and no way of calling it changes that. A prototype with AF_XDP, on one thread and one queue, cost half as much. It had no arrival times,
a constant for the router's address, and no answer for a packet that comes to the wrong thread.

## Receiving: a ring for each thread, and not AF_XDP

An AF_XDP socket belongs to one of the card's queues, and a program can hand a packet only to a socket of the queue that it came by. The card picks the queue by addresses, and our thread is picked by the connection id. So with T threads nearly every
packet comes to the wrong one.

| Option | |
|---|---|
| A socket for each thread on each queue | Those of one queue must share their memory and one ring of free frames, so threads need a lock. The crate has no shared memory |
| Each thread reads a queue, and passes packets on | A packet waits for two threads' turns, up to 12 ms, or costs a wake |
| Any thread reads every queue, under locks | No added wait, but one stalled thread holds up all the others |
| Give a connection the thread of its queue | A new address changes the queue, so passing on is still needed. And the card's setup decides the threads' loads |
| **The program copies the packet into a BPF ring of its thread** | Any queue can write to any ring. The stamp goes with it. A full ring spills to the socket |

Only the last was built. What AF_XDP has over it is that a good card need not copy, and players' packets are about 60 bytes. Reading one takes about 90 ns, against the 50 that the prototype measured for AF_XDP and 1,100 to 1,250 for `recvmmsg`.

The program is 130 lines of C, loaded by `aya`. Its object is committed, with a checksum that `tools/lint` holds against the source, since building it needs clang, or a nightly Rust.

## Sending: AF_XDP, in copy mode

By the `xdp` crate, which has no C in it. `xdpilone` is under the EUPL, and `s2n-quic-xdp` calls itself internal. `queue.rs` has all four uses of `unsafe`. Zero copy is not used: the card would then also receive into our memory, and a veth cannot test that.

The next hop could have been the hardware address that the peer's last packet came from, which needs no routes. That fails silently behind a balancer whose replies go another way. A copy of the main table would miss policy rules.
So the kernel is asked, for each peer once, and again when it tells of any change. The router's address is asked for four times a second, and one packet then goes by the socket, or the kernel would stop checking that the router lives.

**One rule covers every trouble: what cannot go this way goes by the socket.** That is an unknown route, a full ring or card, a fragment, another interface, and a port that the machine translates.

## What it gains

Side by side in one rehearsal, [as for sockets](the-cost-of-sockets.md#how-it-was-measured), in ns for each packet out:

| | Kernel: sending | Kernel: delivery to the bot | Kernel: reading | Waking | Transport | Headers, routes, rings | Cipher | libc | Logic | The thread |
|---|---|---|---|---|---|---|---|---|---|---|
| Sockets | 3,940 | 2,330 | 1,470 | 900 | 2,800 | | 1,010 | 880 | 4,690 | 17,680 |
| XDP | 1,410 | 2,390 | 0 | 930 | 2,330 | 510 | 1,030 | 900 | 4,720 | 14,010 |

That is **21% of the thread**: about 13 for sending and 9 for receiving, by the columns. 99.5% of packets went by XDP. With 4,000 players on two gates of two threads, whole gates took 1.48, 1.66 and 1.60 cores, against 1.82 in one run on sockets.

### In a whole show

`ten-thousand.toml --nodes 16`, three runs in turn on 32 quiet cores. d39c311a played on loopback with its five gates. ab1fa398 played over veth pairs, with four gates of two threads, and has the other savings in the gate too.
Cores are those of the gates' whole processes, over eight seconds near the end.

| | Gates' cores | Verdicts |
|---|---|---|
| d39c311a | 10.86, 10.68, 11.59 | Two passed. The last was void and overloaded |
| With XDP | 4.65, 4.47, 4.67 | All passed, with no late tick. Two declared overload for 1.6 s, as the joins ended and before the judged time |

That is **43%, and misses the 40 that was asked for,** and the aim of 30. In a later profile with 1,250 players on a thread, a gate took 430 µs for a player-second: logic 115, the transport 72, the bots' receiving 62,
the kernel's sending 45, the cipher 30, other costs of the thread 37, and the backend's threads 69. The same build was not run on sockets on those cores.

**What is counted.** As on loopback, the gate's thread pays for delivery to the bots, and the bots' threads pay for delivery to the gate. The latter, with our program in it, took 0.085 cores for 21,000 packets a second, or 4 µs each, with the inner network's
packets counted in. A veth must first copy each packet to make room for XDP, which a card's driver need not. A real card was not tried, so we do not know what its interrupts add.

**The roofline.** The cipher and the copy-mode send are 2,440 ns. The transport, our XDP code, waking and libc add at most 4,670, so the packet's path is under three times its floor, and no part of it is over 600 ns. The gate's logic is now the largest part.

## It is not the default

It needs four capabilities, with which a broken gate could forge any of its machine's traffic. It needs an interface to itself, may reset that when it starts, and takes open connections round the firewall. None of that should happen unasked, for a fifth of a thread.
Handshakes stay in the kernel, so that a firewall still decides who can connect.

## What failed

- **Rehearsals missed a guard, in two runs of two:** an input was missing for 132 ms, and then 166. We suspected a lost wake. The veth's counters showed 1,600 packets dropped on their way to the gates, as with XDP it has a ring of 256 and no queue before it.
  The script now puts a queue there, and prints what was lost. The next run lost none, and passed.
- Before that was found, a show with a gate killed and another paused, on three threads and two queues, accepted 99.874% in the farthest band, three inputs short. Three more such runs passed, and so did one on sockets. We did not see whether the veth was the cause there too.
- **The first program believed any sender.** The kernel refuses a packet that claims to be from loopback, or from the machine itself. Past it, a player with a ticket could have had the gate send challenges there. The program now leaves those to the kernel.

## The details, as built

The manual gives only what a user needs of this. These are the full rules, with their corner cases.

**How it works** ([the manual](../docs/xdp.md))

- **In.** A small program in the card's driver stamps each packet with the time, and copies it into a ring of the thread that its connection id names. An input's window is judged by that stamp.
- **Out.** Each thread writes whole Ethernet frames to an AF_XDP socket, in copy mode.
- **Routes.** The gate asks the kernel for each player's next hop and its hardware address, and follows a change within a quarter of a second. Until it knows, packets go by the socket.
- **Ending.** The program leaves the interface when the gate's process ends, however it ends.

**What goes round the firewall** ([the manual](../docs/xdp.md))

| Packets | Go |
|---|---|
| QUIC's handshakes, WebSockets, and all of the machine's other traffic | Through the kernel, as before. So an address that the machine's firewall blocks cannot connect |
| Those of a QUIC connection whose handshake is over, in IPv4 and IPv6 | **Past netfilter, `tc`, IPsec and reverse-path filtering,** and `tcpdump` does not see them. A new firewall rule does not cut a player who is in, or stop them moving to a blocked address: ban them |
| Fragments, packets with IP options or from link-local addresses, and those routed through another interface | Through the kernel |
| Those that find the gate's ring or the card's queue full | Through the kernel, where more can wait |

A cloud's security groups are outside the machine, and still apply. The privileges let a gate that has been broken into read and forge all of its machine's traffic, so give it a machine of its own.

**What it saves** ([the manual](../docs/xdp.md))

Side by side in one rehearsal on a busy virtual AMD EPYC, a thread that serves players took 21% less CPU time with XDP. On 32 quiet cores, gates with XDP took 4.5 to 4.7 cores for 10,000 players, in three runs:

```sh
GATES=4 tools/rehearse-over-veth xdp scenarios/ten-thousand.toml runs/xdp --nodes 16 --gate-threads 2
```

That counts the kernel's delivery to the bots, and not its delivery to the gates. The journal has the method.
