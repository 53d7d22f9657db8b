# Bare acknowledgements between machines

## The problem

Between shared machines each packet costs about 100 µs of one tunnel's thread, whatever it holds. At a full house parts sent 187,000 messages a second, and machines sent 388,000 packets.
A healthy gate's machine sent 7,200 a second, of which its messages were about 1,500.

## What the rest was

**TCP's acknowledgements.** Linux delays one only on a connection that has lately carried a reply. Scenes, announcements, reports and heartbeats get none, so each was acknowledged as it was read.
Packets for each message, both ways together, counted by `TCP_INFO` on loopback:

| Stream | As it was | With `TCP_QUICKACK` off after each read |
|---|---|---|
| Scenes: 3 kB, twice a tick | 2.0 | 1.5 |
| Reports or heartbeats, once a tick | 2.0 | 1.5 |
| Heartbeats, ten a second | 2.0 | 2.0 |
| Batches of inputs and their answers | 1.0 | 1.0 |

Setting it before the read gave the same. It cannot give more: Linux acknowledges every second segment, and any after 40 ms. The price is a system call for each read, and a sender that takes the round trip to be up to 40 ms longer.
Datagrams would give 1.0, but need their own cipher, and their own way with scenes that are larger than a packet. They were not tried.

**The rehearsal's own.** A bot reaches its partner over a connection that it shares with others of its thread, and that leaves every 14 ms. With 50 to a connection a thread had two for each partner, and these were about
three fifths of the machine's packets, by subtraction. With 250 it has one.
