# Changing gate

## The problem

`chaos` failed five times in five on 8-core machines: a dead gate's players took 2.2 to 5.5 s at p99 to play again, against 2.
We had guessed at too few gates. And the figure was flattered, as the bots' handshakes did not feel their links. From 300 ms
away the fault is noticed after 900 ms, and the hello and welcome take 700 more. That leaves no room for a handshake at all.

## What was really wrong

We had the bots log every dial, and killed one gate of three (3,000 players, 8 cores shared with other work). The slowest
all told one story. In ms from their last frame:

    849 dials gate 2    1951 gives up, dials 0    3083 dials 1    4316 dials 0    5343 first pong    5588 welcomed

The two sound gates were busy, and gave handshakes at most 5 ms of each long turn. A thousand arrived at once, so the queue was soon longer than the
1.1 s for which a client waited. From then on a gate answered only callers who had just left, and each of those was at the back of another queue.
The median was 4.3 s. More gates would have hidden this, and not cured it. Behind it was a second limit of the same kind: six
tickets were checked in a turn, however long the turn.

## What we do

- **A gate** checks tickets by the clock. Callers who have waited for as long as a client does come last.
- **A client never leaves a queue to join another.** It dials a second gate and keeps the first, and takes whichever speaks. Since a dead gate is thus raced
  early, it can be given up late. That made the transport's "has anything come back" needless, and it is gone.
- **At the first doubt**, after 300 ms of silence, it dials a *standby*. If the gate is still silent at 600 ms, the handshake is over or under way.
- **A player with a round trip over 220 ms keeps a standby** all the time. That is a quarter of the scenarios' players, and it costs about
  two packets a second each, beside the 45 or so of playing. We counted that, and did not measure it in CPU time.
- **The bots pay for a handshake**: one round trip on their link after the real one has ended, and QUIC's timeout for each packet that the link loses.
  That is our Rust client's price. A browser pays two round trips and a WebSocket three, which only the tests below cover.

| Not chosen | Why |
|---|---|
| A standby for everyone | Twice the connections and twice the handshakes at the doors, for players who have a second to spare. |
| Only dialling at the first doubt | By arithmetic a browser then misses the 2 s beyond about 240 ms one way, and a WebSocket beyond 180. |
| 0-RTT | Browsers do not offer it for WebTransport. |
| Less patience than 600 ms | A hiccup of the cluster would move the whole house. A doubt costs only a handshake. |

From the fault to the next welcome, in ms, in virtual time; the worst of 10 seeds (`cargo test -p quayside-client --test session gates -- --nocapture`).
The stand-in gate welcomes at once, and a real one takes about 100 ms. In brackets, a gate that still sends frames and cannot reach the log:

| One way, ms | 15 | 50 | 90 | 110 | 300 |
|---|---|---|---|---|---|
| Our client | 669 (844) | 779 (960) | 900 (1,056) | 951 (1,212) | 1,535 (1,723) |
| A browser | 668 (926) | 781 (1,079) | 996 (1,306) | 959 (1,165) | 1,526 (1,670) |
| A WebSocket | 668 (926) | 825 (1,192) | 1,186 (1,509) | 957 (1,157) | 1,526 (1,699) |

On real processes, the players of a killed gate. One run each, on a computer that was busy with other work:

| | Gates | p50 | p99 |
|---|---|---|---|
| Before | 3, on 8 cores | 4,269 | 5,639 |
| The gate's changes alone (void: the bots fell behind) | 3, on 8 cores | 1,742 | 3,918 |
| All, with handshakes paid for (void too) | 3, on 8 cores | 1,663 | 3,784 |
| All (`chaos`, seeds 401 and 411) | 5, on 18 cores | 1,017; 1,080 | 1,571; 1,615 |

So the old guess was right too. Two gates that are overloaded by 1,500 players each, on cores that they share with the bots, still miss the 2 s.

All but the first of those runs gave handshakes twice their old share of a turn, and we took that back. `gatecrash` had begun to fail, with final state 600 ms old on gates that were half idle.
A gate halved its slices of frames whenever a *turn* took over 8 ms, and reading and handshakes could fill that by themselves. Slices now go by their own time.

## What is left

For the first 3 to 6 s after joining or changing gate a far player has no standby yet. By arithmetic, a browser whose gate dies just then misses the 2 s. The tests wait that time out, and so do not show it.

A far player whose gate and standby fail together needs three round trips after the second is doubted, and misses the 2 s. So does one who
reconnects by themselves from 300 ms away in a browser, as both connections have gone with their line. Nothing in a client can shorten those.
`far-side`, where everyone is 300 ms away, loses 3% of packets and reconnects on cue, now misses the guard: 2.5 s at p99, where bots that paid for no handshake had 1.9.
The players of its dead gate take 1.9 s. At first a far player with no connection left dialled two at once and waited for the first to be overdue, which gave 3.5 s.

## Two gates' frames

A gate that is drained goes on serving until the new one has welcomed its player, and so for one round trip the player got both gates' frames.
At 250 ms one way that is 140 kbit, which would explain the 422 of one `chaos` run; its record was not kept. Now the client sends the old gate `Hush` as it sends the new one its
hello, and does neither until that gate has said that it is ready. The price is a gap of a few frames, final ticks included, while the new gate lets the player in.
Having the control group tell the old gate would leave no gap. But a new leader does not know whose gate is whose, and a drained machine may hold both the gate and the leader.
