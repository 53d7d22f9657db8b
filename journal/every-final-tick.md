# Every final tick

## The problem

After [the attack on partners](an-attack-on-partners.md) final ticks still went missing, in ways that had one thing in common: a gate had to guess which ticks a player had.

| Fault | Skipped before, in simulated shows | Now |
|---|---|---|
| A gate that is 60 to 220 ms behind is relieved | 1 or 2 in 2 shows of 15, and 12 of the shows had a late tick | none skipped or late |
| A gate is cut from some sim nodes and some gates | up to 763, in 18 shows of 30 | none skipped or late |
| A gate dies while players join | up to 88, in 11 shows of 15 | none skipped in 60 shows; **in most some are late, by up to 2 s** |

`PARTNER_SEEDS=30 cargo test -p quayside-simulator --lib tests::partners` plays more of these than CI does.

## Who knows what a player has

| Option | |
|---|---|
| The hello says which tick the player has, and the new gate goes on from there | That is a round trip old: from 300 ms away, 18 ticks come twice and the fresh ones wait. It mends only changes of gate. Not built. |
| Keep the old gate until its ticks meet the new one's | The same, and no use if the old one is dead. Not built. |
| **The player asks for the ticks that they lack** (a negative acknowledgement) | Chosen. It does not care why a tick is missing, so it also mends a lost packet. It rides in packets that go anyway, and so do the ticks. |

Its price is memory: a gate keeps 64 indexed ticks where it kept 12. And what it brings is late, so three rules keep ticks on time:

- **A new seat begins with the oldest tick that can still be in time,** and not with the newest. A partner used to cover only from the tick at which it had met the player.
- **A client keeps a partner that is covering.** A gate that cannot hear its partner names another, and its players hung up on the one gate that was serving them.
- **A client leaves a gate that sends it no final ticks,** as it already left one that sent nothing provisional.

Two wrong guesses. One show still skipped 44, and I blamed a time-out on the partner's pings; mending that changed nothing. So I lengthened the wait after a partner's last frame from 100 to 400 ms, which two lost frames
could use up, and added the third rule. And newcomers went on losing ticks that were never asked for: they gave a dead gate 1.5 s for its first frame, by when the ticks were too old.
A final tick from the partner now ends that wait. One show in 20 still lost 7: the packet that named the partner was lost, and a
client that had a welcome and no reading of the clock yet waited 2.1 s for a dead gate's pongs. It now dials another after 600 ms.

Asking broke a budget once: 203 kbit of 200 in a drain, because the old gate filled the room that it leaves for the new one. It now leaves those ticks to the new gate. That player was asking only
because the session had ignored the frames that came while it set its clock, which it no longer does.

## Newcomers

A body's first final tick is due about 600 ms after its welcome, and the partner is reached two round trips after it (three from a browser). So by arithmetic a player within 150 ms is now covered from the
start. One who is further, or who loses a packet of the handshake, is not, and `touring.toml` still fails by such a player.

That rule of the first frame had a fault, which only a hundred machines showed. A far newcomer reaches their partner before they have read the clock, and the session ignored their gate's frames until then. So when the partner covered
one slow tick they hung up on a sound gate, and some ticks came 2 s late. Those frames now count.

| Not built | Why |
|---|---|
| Hold the join until the partner has been dialled | Every join takes a round trip longer. It does nothing for a player who comes back, whose body is already there. |
| Dial two gates at once, and let the second be the partner | Any gate could then be any other's partner. With 60 gates that is several times the heartbeats, and the two may share a machine. |

## A queue that grows by a second

Chromium over WebTransport, behind a relay, on a busy computer; one run each. The gate's congestion window is full until it has learnt that the queue is not its own, and it drops the ticks that are asked for like any others.

| Final ticks skipped | The queue grows over 2 s | It comes at once |
|---|---|---|
| [Before](players-at-home.md) | 23 to 50 | not measured apart |
| **Asking for them** | 15 | 32, with one change of gate |
| Also only final ticks while the window is full (built in 28acb46, removed in 502c628) | 0 | over 150, with three changes of gate and 144 inputs refused |

The last is the way to go on, but we did not find why it makes a sudden queue so much worse, and a download must cost no input. A gate that kept ticks for longer would also help.

## Back from an outage

From 300 ms away the handshake and the hello take 1.25 s, so a try must begin within 750 ms of the line's return. QUIC repeats a first packet after 300 and 900 ms, and then not for 1.2 s. For the first 10 s
a far player now dials their standby afresh once it has backed off so far, and the other connection keeps its place in any queue. The worst of 98 outages is under 2 s, where it was 2.4.
At first I allowed a handshake one round trip, and cut off WebSockets, which need three. It now goes by the quickest that the player has seen.

## Why the standby stays

`StandBy` and `Ready` look like a second mechanism beside partners. But they serve only those who have no partner: spectators, a player between two gates, and one whose line has dropped. A player with a partner holds
no standby, and sends no packet for one. We took it out of the client, and ran the session's tests:

| In virtual time | With it | Without |
|---|---|---|
| No partner, 300 ms away, and the gate dies | 1.5 s | 2.1 s |
| The first gate that is dialled next is dead too, 15 ms away | under 2 s | 2.7 s |
| Back from a short outage over a WebSocket, 15 ms away | under 2 s | 2.2 s |

So losing both gates would cost more than it did before partners. A partner's hello that names no gate could stand in for `StandBy`. That deletes a message and not the mechanism, and each such hello would be
a question to the log, just when a dead gate's players all come at once.
