# Near and far players

## The problem

Two demands meet at 250 ms. A nearer player must never stamp ahead, or rollback would not be real. A farther one must, or
miss the window: someone who acts at the end of a tick has 267 ms, jitter included. So a client has to know on which side
it is to within a few milliseconds, from pings that jitter, on computers that sometimes stall.

## What we did first

The least trip each way over the last 16 pings gives the clock and the path's length. A player is far only when that length,
less a doubt for what so few samples may have missed, has been over 250 ms for 700 ms. A far player stamps the first tick
whose window they can reach with one repeat. An input rides along with later ones, and gets a packet of its own once: at the last moment at which it
would still be in time, or when its answer is overdue.

In virtual time, with 15 ms of jitter and 0.5% loss, 10 inputs a second, about 30,000 inputs a row
(`cargo test -p quayside-client --lib session::tests -- --nocapture`):

| One way, ms | 15 | 100 | 230 | 249 | 253 | 256 | 260 | 280 | 300 |
|---|---|---|---|---|---|---|---|---|---|
| Late, % | 0 | 0 | 0.007 | 0.020 | 0.071 | 0.027 | 0.089 | 0.007 | 0.007 |
| Mean lead, ticks | 0 | 0 | 0 | 0 | 0.21 | 0.41 | 0.52 | 1.13 | 1.73 |
| Packets for an input | 1.02 | 1.32 | 1.95 | 2.14 | 2.11 | 2.08 | 2.08 | 2.08 | 2.08 |

Just above 250 ms is the weak place, by choice: in doubt we call a player near. With more jitter than this, players a little
under 250 ms are late more than once in a thousand, and nothing but stamping ahead could help them.

## Wrong guesses

The first version passed its tests, and then near players stamped ahead 42 times in a rehearsal on an overloaded computer.
We found three ways for that to happen, and each now has a test.

1. **Pings that waited together.** Those held up by a handshake or a stall all look slow on the way up, which puts the clock
   ahead and makes the path look long. They all come back at once, though. So evidence now has to be spread over time: 150 ms
   before the first estimate, 700 ms before "far".
2. **A few busy seconds.** Late inputs make the client ping faster, so the 16 samples span under two seconds just when they are worst. The path's
   length now rises by only 1 ms a second, unless it jumps by 60 ms. The price: a player whose path really goes from 245 to
   285 ms is often late for some ten seconds.
3. **The clock set back.** We blamed the rate of that rise and halved it, to no effect. In truth a new sample had set the clock
   back across a tick's start, and the rule that stamps never decrease then counted as a lead. Now the player's present tick never
   decreases either.

## A busy gate, and a busy player

At full house, two runs of five accepted only 99.84% of the inputs that came in time from 300 ms and more. A far player aims to
arrive about 10 ms before the window closes, the log seals 8 ms after it, and a busy gate takes longer than that to pass an input on. A pong
says for how long its ping lay unread, so the player now aims earlier by twice the longest of the last 16, and by two ticks at most.
On a gate that keeps up that is a millisecond or two. Refused, in %, in virtual time, with 24,000 inputs a column:

| One way; unread for up to, ms | 275; 25 | 300; 10 | 300; 25 | 300; 40 |
|---|---|---|---|---|
| Before | 0.67 | 0 | 0.70 | 9.68 |
| After | 0 | 0 | 0 | 0 |

A near player can do nothing of the kind, except send the repeat of a lost input earlier.

One `gatecrash` run had 20 inputs stamped ahead from the band of 200 to 250 ms. That is two seconds of one player, and our reading is that they
joined in the rush, while their thread of bots was behind; the record was not kept. A session was told when a pong was *read*. Now the client gives it
the kernel's stamp, and a bot the moment at which its link let the pong go. What a thread is behind in *sending* still lengthens the path.

After a lag, a young frame shows that a player is near again, but an overloaded gate's frames are not young. An answer that comes within 500 ms now shows it too.

## Remembering the quickest trip

Near players still stamped ahead now and then: from 1 to 501 inputs in large runs, each of which failed for it. So we stopped guessing from
reports, and gave the stand-in gate and player what real ones have: a gate that sends a pong some time after it wrote the time in it, and a
computer that is behind. Players at 200, 235, 245, 248 and 249 ms who stamped ahead at least once (`cargo test -p quayside-client --lib session::tests::near`):

| | Before | Now | Now, of twenty times as many fresh seeds |
|---|---|---|---|
| Five quiet minutes, each computer adding 1 or 2 ms | 2 of 100 | 0 | 0 |
| The first pings, with 15, 40 or 100 ms of jitter | 7 of 2,000 | 0 | **2** |
| The gate turns busy | 153 of 200 | 0 | 0 |
| The player's computer falls behind | 166 of 200 | 0 | 0 |
| Both | 120 of 200 | 0 | 0 |
| Joining in a rush | 306 of 600 | 0 | 0 |
| A new gate with a queue | 69 of 200 | 0 | 0 |
| The gate stalls twenty times in a row | 0 of 300 | 0 | 0 |
| The line does | 72 of 300 | 0 | **6** |

The design was at fault, and no threshold. It forgot. Sixteen pings are under two seconds when a client is worried, so every busy spell was a new path, and
a quiet player at 249 ms threw the same dice every few seconds for the whole show. But a slow computer only ever adds to a trip: one quick trip proves a short
path, and no number of slow ones proves a long one. So `session::distance` keeps the quickest for as long as the path is the same, and the doubt for luck shrinks with
all its pings, up to 128. A path is another only when:

- **It is 60 ms longer both ways**, for eight pings and 700 ms. A busy gate lengthens the way down, and a busy player the way up. A frame that is quicker than those pongs ends the count.
- **It is 5 ms longer for all of ten seconds**, beyond doubt. This replaces the rise of 1 ms a second, which a long enough busy spell always won.
- It is plainly shorter, which one ping can show.

A newcomer has nothing to remember. But a pong says how long its ping lay unread, and a session knows how late it was asked for a packet. A computer that is slow to take
up one packet is about as slow to pass on another, so both go into the doubt. A newcomer who is in doubt waits for up to 1.5 s, where it was 0.7.

Far players lose nothing by it. Late, in %, before and now: 0.007 and 0.021 at 249 ms, 0.054 and 0.013 at 253, 0.027 and 0.007 at 256, 0.096 and 0 at 260, 0.007 and 0 at 300. When a line turns slow, the last late
input comes after 2.0 to 3.2 s at worst, where it was 2.1 to 3.4; from 15 ms it is 2.3 and was 2.1. The price is that a path which grows by under 60 ms is believed only after 10 to 20 s.

On real processes, `near-miss.toml` has 2,000 players at 240 to 250 ms, a rush, and gates that stall and crawl. With nothing excused they stamped 125 inputs of 503,000 ahead before, and none of 498,000 now.
That is one run each on a shared computer, and neither passed: the first sent a player 347 kbit in a second, and in the second the bots fell behind.

**"Never" is still a matter of odds**, as 249.9 and 250.1 ms look alike through jitter. The two that are left were at 248 ms with 40 or 100 ms of jitter. The six were all one line that
opened for 1 ms in every 199, so that pings, 100 ms apart, always just missed it. And a player whose lag has ended cannot know that until something has crossed the new path.

What failed on the way: a doubt of five times the jitter over the count left 9 of 2,000 newcomers, and eight times left 3. The rest was the jitter's own estimate, which dips by chance
at some moment; it now fades slowly. Timing only pings' tardiness missed a computer that was behind with everything else. Our first story of repeated stalls held the line from before the join, and we split it
in two: a line that has never been quicker is a long one. And as first written a line that grew from 247 to 258 ms was never believed, as seven pings in ten seconds leave too much doubt. A player now pings
quickly while their present ten seconds look long.

The TypeScript client had a simpler clock of its own, and now has this one. It also repeated every input every 25 ms. For an input every 107 ms, in virtual time:

| One way, ms | 15 | 100 | 300 |
|---|---|---|---|
| Packets for an input, before and now | 2.1, 1.0 | 4.4, 1.5 | 4.7, 2.1 |
| Copies of it | 2.0, 1.0 | 8.9, 2.6 | 14.0, 5.0 |
| Packets of the Rust client, at random moments | 1.0 | 1.3 | 2.2 |

At 100 ms both send a packet for an overdue answer that has meanwhile come. Not sending it would save gates up to a third of such players' packets; we have not tried.

## Leaving a gate

A dead, a paused and a cut-off gate all say nothing, and a cut-off one even returns pings. So only frames and answers count
as life: 600 ms without either, or 700 ms beyond the round trip without an answer. Shorter would send the whole house to other gates
whenever the cluster itself is recovering.

We first added the round trip to the time of the last answer too, and a player at 300 ms took over 2 s to leave a gate that
still sent frames. On real processes, with 900 players spread evenly over 15 to 300 ms and three gates, from the last frame to
playing again, in ms:

| The busiest gate is | Players | p50 | max | An earlier run's max |
|---|---|---|---|---|
| killed | 300 | 1,240 | 1,647 | 2,052 |
| paused | 448 | 1,231 | 1,732 | 1,799 |
| cut off | 687 | 1,214 | 1,712 | 1,860 |
| cut off one way | 534 | 1,188 | 1,717 | 2,260 |

No tick was late in either. The earlier run repeated its hello every 300 ms rather than 150, and was void because the bots fell
behind on an overloaded computer; we cannot say how much is due to which. The bots' delay is added above the transport, so their
handshakes are quick. A real player pays one more round trip with our client and two in a browser, which by arithmetic
misses the 2 s beyond about 240 and 170 ms one way.
Both have since changed: see [changing-gate.md](changing-gate.md).
