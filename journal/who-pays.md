# Who pays

An outside review took a gate from 14 MB to 1 GB with no ticket, had a third of honest inputs refused with two tickets, and
ruined a world with a gate's certificate. We had limits, but each hung on something that the attacker could renew: a seat, a
hello, a connection. And we counted nothing by address, "since a whole stadium may share one".

All figures are from one computer that was busy with other work, with the dev profile.

## The rule

Each cost goes to the scarcest thing that its cause holds: a **player** where there is a ticket, a **connection** before
that, and a **network** before that. [connections.md](../docs/connections.md#what-a-peer-may-cost) has the limits.

| Attack on one gate thread, for about 10 s | Peak memory before | After |
|---|---|---|
| 1,000 strangers ask for replies and do not read them | 1,052 MB | 32 MB |
| one ticket on 20,000 seats of each of 3 connections | 218 MB | 24 MB |
| one ticket on 2,000 connections | 41 MB, all held | 27 MB, 3 held |
| strangers in every WebSocket place, each with a long message begun | not run | 197 MB |

`scenarios/siege.toml`, with the transport's limits but not the gate's: 89.8% of in-window inputs accepted, acknowledgements
at 1,933 ms (p99), and 166 late ticks. With both: 99.998%, 48 ms, and none. With up to 200 players to a connection it passes too.

## Sharing out places

Four tables fill under attack: strangers' connections, handshakes that wait, tickets that wait, and unanswered inputs.

A fixed cap for each network must be small to stop an attacker and large to let a campus in. Evicting from the largest holder
needs a search at every arrival. We use what switches do with a shared buffer: **one may hold a multiple of what is still
free.** Alone, a campus gets 2,048 places, as it did before. A second network still finds 410, and a third 82. Neither
alternative was built.

## Wrong guesses

- **One bucket for all that comes before a seat.** A connection that 600 players share opens with their hellos and pings
  together. The pings emptied the bucket, and 40 got in. Long messages now have their own.
- **That handshakes were safe in their slice of each turn.** With 2,300 idle connections a second, a thread with 640 players
  was 96% busy: acknowledgements took 71 ms (p99), and of the farthest players' inputs 97.3% were accepted. Now a network whose
  handshakes lead to no ticket is paced, and at most 64 strangers are sent away in a sweep. The same run has the thread 55% busy,
  and holds every guard. (The gate was split into threads between the two runs; the second had one.)
- **That our first flood filled anything.** Spread over two gates it never reached a network's share, and passed for that reason.

The pace has a price, which we chose. With the flood coming from the players' *own* network, those who are in keep every guard,
but joins took 3.6 s (p99) and a reconnection up to 4.8 s. Without the pace, such a flood costs everyone at that gate.

## Inside the cluster

Handlers used to ask who was speaking where their author had thought of it. Now the list of messages is also the table of
who may send them, so there is no way to add one without the other, and the simulator fails a seed in which an honest part
breaks a row.

A table does not bound cost. Eight bytes from a gate can draw a whole scene, and one key was good for any number of links
with 256 MB of frame each. So a gate's questions are metered, its frames are 8 MB at most, and a part keeps four links of a kind to another.

The keepers take the time from any asker that has outlived them, but no longer from a gate. If only gates survive a restart
that sets the clock back, they are ahead for ten times the step. So a gate that is over 6 s ahead ends itself, to be started again.

## The operator's token

Giving parts only a hash of it is not enough: a broken gate would read the token from the next `status` or scrape. TLS on the
monitors would not help against the gate itself. So looking takes a second token that can do nothing else, and a call is
signed for one part and one challenge. Both follow from `operator.token`, so there is still one secret to keep.
