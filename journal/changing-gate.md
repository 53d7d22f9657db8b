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

From the fault to the next welcome, in ms, in virtual time; the worst of 10 seeds (`cargo test -p quayside-client --lib session::tests::gates -- --nocapture`).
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

## The first seconds

A far player dialled their standby 1 to 3 s after joining or changing gate, to keep out of the rush, and the tests waited that time out. With the gate killed
from 0 to 4 s after the welcome, and the next one likewise, the worst of 40 seeds from 300 ms, in ms:

| | Our client | A browser | A WebSocket |
|---|---|---|---|
| Just joined, before and now | 1,830; 1,534 | **2,448**; 1,527 | **3,057**; 1,533 |
| Just changed gate | 1,836; 1,526 | **2,440**; 1,529 | **2,023**; 1,992 |

The delay spared the doors nothing in a rush that lasts, as the same handshakes came two seconds later. Now a newcomer with a round trip over 300 ms dials with the welcome, so not if
they are turned away, and has most of the handshake behind them while they make sure that they are far. Whoever takes their standby dials the next 150 ms later. We did not go by how long the
first handshake took, which is known sooner: in a queue everyone would look far, and double it. A real gate's 100 ms would put the last figure over the 2 s.

## Coming back to a queue

`far-side`, where everyone is 300 ms away, loses 3% of packets and reconnects on cue, took 2.5 s at p99 to play again. Two round trips are 1.25 s, so we looked for where a third was spent.

- **A gate's first word was due by a time reckoned from the dialling.** After 250 ms in the queue, or one lost packet, a player left for the standby while the welcome was on its way. It now runs from the handshake's end.
- **A line that had turned slow was blamed on the gate.** The round trip was reckoned once, at the welcome, from old pings. In virtual time 142 of 200 such players left a sound gate, and now none.
- A hello is repeated with every ping, each 100 ms and not 150, which is fewer packets too. The control group asks for a returning body's last input at once, where it waited up to 50 ms.

Playing again, in ms. These were not measured apart, and the computer was shared with other work:

| | p50 | p99 | Verdict |
|---|---|---|---|
| Before, twice | 1,533; 1,539 | 2,621; 2,548 | Both void: the bots fell behind |
| Without the second, twice, beside heavy builds | 1,512; 1,530 | 2,151; 2,208 | Both void |
| Now | 1,340 | 1,732 | Pass |
| Now, seed 77 | 1,346 | 1,736 | Fail: every guard held, but a sync of 102 ms made two ticks late |

The median fell by more than these changes explain, so some of the gain is a quieter computer. Sending inputs with the hello would have them count a round trip sooner, and bring no frame sooner; we did not build it.

## What is left

A far player whose gate and standby fail together needs three round trips after the second is doubted, and misses the 2 s. So does one who
reconnects by themselves from 300 ms away in a browser, as both connections have gone with their line. Nothing in a client can shorten those.
A gate that dies between a welcome and the first frame is given 1.5 s.
At first a far player with no connection left dialled two at once and waited for the first to be overdue, which gave 3.5 s in `far-side`.

## Two gates' frames

A gate that is drained goes on serving until the new one has welcomed its player, and so for one round trip the player got both gates' frames.
At 250 ms one way that is 140 kbit, which would explain the 422 of one `chaos` run; its record was not kept. Now the client sends the old gate `Hush` as it sends the new one its
hello, and does neither until that gate has said that it is ready. The price is a gap of a few frames, final ticks included, while the new gate lets the player in.
Having the control group tell the old gate would leave no gap. But a new leader does not know whose gate is whose, and a drained machine may hold both the gate and the leader.
