# The edge of the window

## The problem

`far-side` accepted 99.7% of the inputs that arrived in their window, against 99.9%. With jitter and wrong clocks, about
three in a thousand arrive in the window's last millisecond or two, so arrival has to be known to a fraction of one. A gate
stamped it when it read, and a busy gate reads once a millisecond.

## What we do

We did not add slack to the window: that would accept late inputs (P3). We took out error instead.
(We later tried allowing for a gate's own clock, and [took that out](an-attack-on-missed-ticks.md#the-window).)

- **The kernel's stamp** is the arrival, for UDP and TCP. It is on the wall clock, so only the wait is taken from it, and the two
  clocks are read in the order in which a pause can only make an arrival later.
- **TCP stamps a read with its last byte.** On a shared connection a gate therefore reads one TLS record at a time.
- **The bots** timed a millisecond's inputs from its start, and sent them at its end. Each packet is now timed and sent by itself.
- **The venue's clock** was steered towards the wall clocks at a fixed rate for a second, so it could overshoot by 0.2 ms. It now
  stops when it is there. We did not measure this one by itself.

In-window inputs accepted outside faults, in %. One run each, with 8 nodes and the bots on one quiet 8-core machine:

| | Before | Kernel's stamps | And a record at a time |
|---|---|---|---|
| `far-side` | 99.711 | 99.992 | |
| `far-side`, 50 to a connection | 99.675 | 99.907 | 99.975; another seed 99.988 |
| the same, players at 300 ms and more | 99.070 | 99.866 | **99.775**; another seed **99.864** |
| `revolving-door`, 200 to 250 ms | 99.726 | | 99.971 |
| the same, 50 to a connection | 99.675 | 99.986 | |

The third row still misses, and we have not found why. On connections of their own those players get 99.976%.

## A new leader sealed too soon

`gatecrash` (seed 503) accepted 99.88% from 250 to 300 ms. That is 18 inputs of 13,000, with 8 from the band below and none from under 150 ms: what one or two
hitches of 60 ms would cost. The report has two such, each a stall of a shard's replicas, and one ended in an election. Seed 505, which missed in four bands, had an election too.

An election cost inputs by design. A new leader seals what is overdue as it takes office, and a gate learnt of it only by its next probe, and sent what was unanswered after that. So whatever
had gone to the silent leader with less than some 70 ms to spare was refused. We could have had the new leader wait, which would add to the worst ticks that there are. Instead a gate that suspects
the leader gives the followers each input whose window is about to close, once, and a follower keeps those for 200 ms. In 40 simulated shows with a leader killed, 17 inputs that were in
time were refused before, and now none; none either with it paused or cut off.

Once other changes had dealt that story's dice anew, it lost two inputs in its 40 shows. A gate with nothing to be answered cannot suspect its leader, so an input that came in the last 20 ms of its window went only to
the dead one. A gate that has heard no answer for 20 ms now gives such inputs to the followers at once. A busy gate always has, so this costs it nothing.

**A gate that stalls still costs such inputs** (seed 512, with no election: 99.5%). A shard could wait with its seal until every gate has spoken. But the slowest of sixty gates would then be in every tick's path,
and the stalls that matter are longer than the 90 ms that there are. We did not build it.

## Traffic

The token bucket only cut the far crowd. The nearest, answers and pongs could run it into debt, and `far-side` reached 307 and
309 kbit in a second. Now a sliding count of the last second is a ceiling over everything that a seated player is sent. The first try, with slots of
33 ms and 1,100 bytes kept free, cost players with the widest records 2.9% of their far crowd, and a test caught it; it has
slots of 16 ms and 300 bytes. The bots also counted bytes when they read them, which makes a burst of their own lateness,
and now count by the kernel's stamp. With the first try, the most in a second was 285 to 299 kbit in eight runs, and **302** in one with shared
connections. Later, full houses reached 302 and 328, and `chaos` 422. The gate counted bytes when it wrote them, and they can leave later in three ways:

1. **The player stops acknowledging**, as a bot does when its machine stalls. QUIC's window fills, four frames wait, and they then leave together at the start of a full second.
   That is up to 38 kbit. The transport now says what it sends late, and the gate counts that again.
2. **The gate is not run** between writing a slice and sending it. If that takes over 8 ms, the slice is now counted from when it left.
3. **Two gates serve one player**: see [changing-gate.md](changing-gate.md).

With 500 players at a median of 267 kbit, and the bots stopped eight times for 250 to 400 ms, the most in a second was 300.7 before and 291.1 after; one run each.
Stopping the gate instead gave 294.3 before, so we have not seen the second way pass the limit. A standby's replies come on top of the gate's own, and `far-side` reached 300.7 with them, so the ceiling is now 298.4 with 150 bytes kept free.
At 296 the same test as before caught players with the widest records losing 1.5% of their far crowd. What TCP holds back in the kernel, and what a network bunches, a gate still cannot see.

## After a lag

A frame cannot leave before its tick starts, so one that is under 250 ms old shows that the player is near. Far players
also ping every 300 ms rather than 1.5 s. At 130 ms that still took 510 ms, for a reason that we had not foreseen: a ping that is
under way when the lag ends is slow up and quick down, and put the player's clock ahead. A step of the clock is
now doubted for six pings. The last input stamped ahead, worst of 100 seeds in virtual time:

| One way, ms | 15 | 130 | 200 | 240 | 249 |
|---|---|---|---|---|---|
| After the lag ends, ms | 210 | 300 | 540 | 960 | 840 |

Full houses whose gates stalled still had 1 to 84 such inputs beyond the grace. We tried 600 players at 104 to 134 ms, whom a lag of 150 ms makes far. Old frames were our first guess, but at 20, 80 and 120 ms none stamped ahead.
With a stall of 150 ms just after the lag none did either, and with one of 350 ms, 430 did: a quick frame counted for 300 ms, and then the player was far again until two pongs had come.

| | Of 600 |
|---|---|
| A quick pong counts too, for a second | 88 |
| **A quick frame or answer counts until a slow pong says otherwise** | 0 of the first 200 |

That is the only way that we found, and the real runs' records cannot say whether it was theirs. A player who hears nothing at all between the lag's end and the end of their grace still cannot know.

## Gates given up, too soon and too late

An outage of 15 s in a run without faults was accounting: a leaver's, which nothing closed, so it ran to the end of the record. But that
leaver had given up a sound gate. We found one way for that to happen: the gate's time to answer a leave ran from the wish, though the leave is sent only after the last answer.

`far-side` took 3.4 s at p99 to play again, as players who dialled the dead gate waited three round trips and 500 ms for its
first word. Any packet of the handshake comes in one, so its absence now ends the try: 1.9 s. Our first limit, 400 ms beyond the round trip, took `chaos` from
2.3 to 2.8 s. We suspect that near players left sound gates whose handshakes were queued, so nobody now gives up in under 1.1 s.
The first 46 s of `chaos` still miss the 2 s about half the time: 1.85 and 2.20 s before all this, 3.05 s with the first limit, and 1.84, 1.91,
2.42 and 2.65 s now. The suspicion was right, and the limit no cure: see [changing-gate.md](changing-gate.md).

## Exact state

A node that left a lot threw its history away, and its successor starts from a checkpoint. Now it keeps that history and gates ask it too.
`chaos` went from 9 to 4 unanswered of 2,271. `far-side` and `revolving-door` still have 1.4 to 4.4%. The bots count a question as
unanswered when its player leaves, and a restarted gate knows no digests from before its start; we had not counted how much each explains.

The report now counts them by cause, and the Rust client asks three more times when it is told to try again, through whichever gate it has by then.
