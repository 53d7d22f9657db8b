# Players at home

Our bots' lines were even, and never down for long. Real Chromium behind a relay showed what homes do. Figures from a browser are single runs on a computer
that was overloaded with other work.

## A download moved the clock

Half of a round trip was taken for each way, so a second of queue on the way down set the clock back by half a second: 254 of 649 inputs were refused.

| Option | Why not |
|---|---|
| Keep the quickest trips for minutes | Two clocks drift 12 ms apart in a minute, and a download can last an hour. |
| Always trust the way up | An upload then does the same harm. |
| **Measure only while the round trip is at its shortest. Otherwise hold the offset, and follow drift by the way that has not changed** | Chosen. A queue lengthens the round trip, and a step of a clock does not. |

Through six patterns of queues, five minutes each with 200 ppm of drift either way, the clock stays within 20 ms. In Chromium, 0 of 679 inputs are refused.

What failed on the way:

- As a queue grew, the last one or two clean samples were still "the quickest", and moved the clock by 5 ms. A player at 249 ms has only 3 ms to spare.
- The spread of the way down counted as jitter, so a far player became near during a download, and was late.
- With 100 ms of jitter, chance looked like a queue. The threshold now grows with the jitter of the calmer way.
- Pongs that one stall lets go together counted as separate proofs of a long path.

## A longer path lost frames for good

The gate's congestion window allowed for the shortest round trip that it had ever seen. From 10 to 300 ms, 37 to 47 final ticks of 600 were skipped.

| Option | Why not |
|---|---|
| The shortest round trip of the last ten seconds | On a narrow path our own queue would be learnt as the path, and grow without end. Not built. |
| A wide window for everyone | A narrow path would then be two seconds behind. Not built. |
| **Halve a full window for a moment, and see whether the round trip halves** | Chosen. It costs frames only when some are being skipped anyway. |

Now 0 of 606 are skipped once the path has grown, and 23 frames while it grows. The probe was wrong twice, each time taking our own queue for the path: it compared with a round trip
from before the queue was full, and the frames that followed it shared its acknowledgement.

Then Chromium refused 113 of 679 inputs in a download, where the simulated session refused none. The window filled, the gate said nothing for most of each round trip, and the player left a
sound gate for one that took seconds to reach. Now a packet leaves every 200 ms however full the window is. **Still missed:** 30 to 50 final ticks are skipped over WebTransport while a queue grows
by a second. A WebSocket skips none, or 18 if the second comes at once and the player changes gate.

## Coming back from an outage

Chromium waits 10 ms before a WebTransport handshake, doubled for each that failed in the last five minutes. After 45 s without network it had not returned 150 s later.

| Option | Why not |
|---|---|
| Dial less often | Eight failures in five minutes is one try in 40 s. |
| Probe with WebSockets | Chromium throttles those too, by up to 5 s, and the real one would then wait as well. Not built. |
| **Probe with a plain GET** | Chosen. |

The first version fetched every second and cancelled after three. It came back in 0.3 s, because our relay accepted TCP connections while it was "down". With SYNs really dropped it took **18 s**.
Chromium keeps a cancelled request's connection attempt and gives it to the next, so all of them waited on one SYN whose retries were by then 32 s apart. Now no knock is cancelled, and they are spread over the
twelve attempts that a browser makes to one host. After outages of 3, 9, 45 and 20 s in a row, a page was back in 0.4, 0.8, 0.4 and 2.8 s over WebTransport, and in 0.2, 1.0, 0.4 and 0.4 s over a WebSocket.

## A gate that came back too soon

A browser rode out stalls of its gate, but lost 17 to 24 final ticks when the gate was killed. The launcher started it again at once, and having no players it told its partners that it had sent everything.
The simulator had always left a killed gate down for 4 s. A heartbeat now tells a gate's lives apart, and partners cover for 2 s after a new one.

With stalls of 100, 250 and 600 ms, twice each, and then a kill:

| | Inputs refused | Final ticks skipped | Oldest final tick beyond the line's delay, ms |
|---|---|---|---|
| WebTransport, 20 ms | 0 of 916 | 0 of 1,032 | 472 |
| WebTransport, 150 ms | 0 of 914 | 0 of 1,028 | 404 |
| WebSocket, 20 ms | 0 of 915 | 0 of 1,025 | 369 |
| WebSocket, 150 ms | 0 of 924 | 0 of 1,036 | 417 |

## Two sessions that must say the same

The TypeScript session had been written after the Rust one, in milliseconds, and differed in a dozen small ways.

| Option | Why not |
|---|---|
| Compile the Rust session to WebAssembly | One session, but every page would carry a binary that its authors cannot read or debug, and building it needs another toolchain. |
| Commit a few recordings | Every change to a frame would rewrite them, and a few short ones reach little. |
| **Record afresh in each test run, and replay to the byte** | Chosen. TypeScript now counts whole microseconds and rounds as Rust does. |

We raised each of the TypeScript session's 63 constants by a quarter, one at a time, and the replay failed for 58. The other five are limits that these sessions never come near,
or margins in which none of them happened to fall.
