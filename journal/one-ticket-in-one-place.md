# One ticket in one place

## The problem

Version 1 had one hello, which meant "my body, or a new one", and the cluster knew players but not clients. Outsiders found what follows from that:

- A hello to the next gate that crossed a leave made a body that nobody wanted: 41 in `closing-time.toml`.
- Two tabs shared a body's input numbers, so `Accepted` could be the answer to the other tab's input.
- One ticket held 16 bodies by leaving and rejoining, since a new body was given before the old had gone.
- The control group took a gate's word for a ticket.

The clients had grown two patches round the first two: ignore `Replaced` for 10 s after an unanswered hello, and ignore a welcome to a body that one has left.

## Who knows that a hello is old

| Option | Why not |
|---|---|
| The hello says "join" or "resume", and nothing more | A *join* can also sit in a stalled gate while its client joins elsewhere, plays and leaves. |
| Order sessions by a time that the client picks | Two devices' clocks differ, and a client does not know the venue's before its first pong. |
| The client first asks for the body's epoch, then compares and swaps | A round trip more for every join: 600 ms for a far player. |
| **A random id, and the log remembers ended ones** | Chosen. |

Memory must end, so a request carries when its hello reached the gate and is believed for 10 s, and ends are kept for 120 s. Turnaways are logged too:
otherwise one gate says "full" and another, a moment later, makes the body. That costs each refused try an item in an entry.

It made the control leader simpler. All that a gate asks is now "what became of this session?", answered by one look at the state, at once if the log knows
and after the next commit if not. A resume used to wait for the next tick, its commit, and an entry in the shard. Now it waits for none of them, unless the body was once taken over.

## Whose answer it is

| Option | Why not |
|---|---|
| A takeover gives a new body | A reload would lose one's place in the pit. |
| Key answers by body, session and number | Every table and message on the hottest path grows, and the world would have to learn of sessions to tell which input is newer. |
| A fixed block of numbers for each session | 2^24 last six days. |
| A gate takes numbers only just past the last that it saw answered | A second gate that passes on a copy now and then would fall behind that window. |
| **The shard logs a fence, and leaves a gap** | Chosen. An input carries its epoch to the shard, one byte, and nothing else changes. |

The fence of an epoch never changes, which also disposes of a suspicion: that a delayed `Findings` could give a returning player a stale number.

Our first hello for a resume had no number in it. But a frame's `last_input` is rebuilt from 16 bits and a number that the gate knows to be near, and
a gate that no longer asks the shard knows none. So the client says.

## Body ids for a century

2^32 ids over a hundred years are 1.36 a second for the whole world, so no limit on one player is enough. Ids of 64 bits would widen every body and record, and
reusing ids would undo "closed for ever" in the shards. We bound the world's total by its age, which makes the promise arithmetic, and give each player a bucket so that a few
cannot use up the margin: 300 tickets that do nothing else get 0.5 ids a second. The bucket applies only after 4 million ids, so that no rehearsal of churn meets it.
A house of 40,000 that all conspire could use up the margin in about half a year, and joins would then be one a second.

## Checking tickets in the log

4,000 signatures a second are a fifth of a core. The replica's one worker is its disk, where a sync would queue behind them. So the leader checks eight at a time,
0.4 ms, with a rest between. A resume is not checked again: a gate that lies about one gains only what it has anyway, the power to send inputs.
