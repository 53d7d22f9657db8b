# Stewards and bans

A griefer could not be removed. The operator's few calls went as plain HTTP to a director, which passed them on and never learnt what came of them; the caller polled the notice.
Nothing said who had called. A ban has to hold at every gate within a second, through every fault, and a steward must not be able to stop the show.

## Who checks a steward's token

| | For | Against |
|---|---|---|
| The console, which holds the operator's token and calls for them | Least code | A process that must be up, and a record that is only as good as its word |
| Every part, by the operator's signature on the token | No state | Dismissing someone needs a list in the log anyway |
| **The control group, by a hash in its state** | A dismissal and a call are ordered by the log, and the name in the record is the log's own | No steward can look or act without a majority. A ban could not be logged then either |

Only the last was built. Directors translate HTTP and repeat a call until the leader answers; the call's id makes that harmless.

A steward could still stop the show by accident or on purpose: a search reads every name on the thread that seals ticks, and each ban sends every part a notice. So the leader
meters all stewards together, and a director keeps places for the operator's calls.

## How a gate hears

| | Against |
|---|---|
| The leader tells the gates that it knows, once | One lost message, or a new leader, and the gate finds out at its next roll call, 3 s later |
| The whole list in the notice | 50,000 bans to 500 parts, every second |
| **A count in the notice, and gates pull what they lack** | One more round trip |

The notice is already repaired after any loss, so the count is too. The log also refuses a banned player's join, so a gate that is behind cannot let one in.

That is how a gate hears quickly. It did not stop one that had heard nothing from serving: see [a-lease-on-the-ban-list.md](a-lease-on-the-ban-list.md).

## Moving a body

A move could have been a leave and a join, which would have reset the body's input numbers, and needed a change wherever joins are counted. It is a *relocation*: the body arrives afresh as a joiner does, keeps
its intent and inputs, and stays in its lot. The chart takes in the new place as it does a joiner's, so halos stay complete, and that lot's rectangle is large until the next plan.

## What was measured

In the simulator, 300 seeds with about 4,700 bans, 4,000 moves and 1,900 faults break no promise. Over two runs, from the call to a gate's last frame took at most 38 ms in calm shows and 163 ms with one fault at a time.
A run between those two found a player who was banned just as their shard lost its majority for 10 s. The client gave up waiting for
its last answers after 10 s. It now waits the minute for which the log keeps them.
Storms are not timed, and neither is a gate that is itself the victim. The oracle caught each of four planted bugs: gates that end no seat, a ban list that refuses nobody, a call that
is logged twice, and a chart that leaves out a relocation.

`scenarios/griefers.toml` has 640 players and 198 bans, on one busy computer. Its first run took 931 ms for the slowest ban: the caller asked the directors in turn, and waited 900 ms for the one that was paused.
It now asks the next too after 150 ms. The same scenario then gave a median of 30 ms, and 163 ms at worst.

That first run also gave a median of 0 ms, which was the check's mistake: it dated a ban by the start of its tick, and orders are sealed 100 ms after that. It now takes the seal, which is up to a tick late.

## TLS on the monitors

Signed calls kept the operator's token from parts, but the viewer's token crossed the network in the clear, and a steward's would have. Monitors now use the certificates that parts already have. A hand-written server and
`tiny_http` both gave way to one on `hyper`. The few lines that answer a WebSocket's upgrade on a gate's own loop stay, since that port has no thread to spare for anyone.

Ticket keys are rotated through the log and not by files, as a file must reach every machine and systemd's credentials are read only at a start. The price is in [SECURITY.md](../SECURITY.md): a director's key can now set a ticket key.
