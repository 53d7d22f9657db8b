# A partner's acknowledgements

## The problem

Gates take three quarters of a full house's cores. We profiled one again, to take whatever was left in the transport. **One kind of packet was halved, which is 2% of a gate by arithmetic. Nothing else was worth building.**

## Where a gate's time goes

`perf`'s software clock, on a release build of 5032a608 and a virtual AMD EPYC. Four gates of three threads had 825 players each, at 25 inputs a second, and the run passed. A player sent 52 packets a second and got 44.

| Frontends: the kernel | % | Frontends: our own | % | Other threads | % |
|---|---|---|---|---|---|
| Sending | 17.6 | The gate's logic | 27.1 | The backend | 11.2 |
| Delivery to the bots, which loopback charges to the sender | 10.3 | Transport | 9.5 | Indexer and coder | 3.6 |
| Reading | 8.8 | Cipher | 4.5 | | |
| Sleeping, clocks and `epoll` | 3.0 | The C library and the rest | 4.1 | | |

| Looked at, and not built | Its whole share of a gate, % | Why not |
|---|---|---|
| The route of each packet | 2.1 | Only [a socket for each player](a-gates-last-core.md#what-was-not-built) keeps one |
| Receive stamps | about 1 | An input's window is judged by them |
| `epoll_wait` in a thread that polls | 0.2 | WebSockets need it |
| Allocation | 0.8 | No one caller stands out |
| Copies of a packet on its way out | 1.1, with all other copies | One of three could go |
| Waiting for a connection's memory | about 4 | Half is its keys. [Asking earlier](packets-by-kind.md#batches-and-prefetching) gained nothing |
| Sealing many packets at once | 4.5 | Each has its own key, and no well-kept library does that |
| A filter in the socket that drops bare acknowledgements | about 6, by arithmetic | A short message has the same size, and would be lost |

## The change

A partner hears a player's inputs and has nothing to say, so it sends a bare acknowledgement after each hold of 150 ms. [We had left those](the-cost-of-sockets.md#fewer-packets) when they were 3 a second.
With every input going to both gates they are nearly 6. A gate now announces a `max_ack_delay` of 400 ms, and holds for 350 once a connection is on our own data path. Clients hold as they did.

800 players who copy every one of 30 inputs a second to their partner, on four gates, one run each:

| A gate holds for | A player gets, packets a second | And sends | Gates' cores | An answer takes, ms |
|---|---|---|---|---|
| [150 ms](../benchmarks/runs/doors/acknowledgements-held-150-ms.json) | 49.3 | 81.1 | 1.08 | 24.4 |
| [350 ms](../benchmarks/runs/doors/acknowledgements-held-350-ms.json) | 46.3 | 81.3 | 1.00 | 23.9 |

The count is sound, and the cores are not: runs differ by that much anyway. Side by side in one busy rehearsal, two gates with the change took 0.76 and 0.79 cores, and two without 0.77 and 0.75. At the profile's price of a packet, three are 2% of a gate.

**It costs 200 ms when a `CONNECT` is lost,** or the client's HTTP/3 settings, since a client waits for the announced delay before it repeats anything. That is about one dial in a hundred on a line that loses 0.5%.
A player who turns to their partner dials nobody. A browser that is probing after an outage also starts from a wait that is 200 ms longer. No browser was timed, though Chromium and Firefox pass the tests on bad paths.

| Not built | Why not |
|---|---|
| A hold of 550 ms | One packet a second fewer, for 200 ms more |
| The hold starts again with each packet, and 200 ms is announced | It breaks RFC 9000. As we recall its code, Chromium times its first probe from the oldest packet, and would send packets that bots do not |
