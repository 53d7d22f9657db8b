# An attack on partners

[Partners](partners.md) promise that no one gate costs a player a final tick. Their tests had one fault at a time, of a few lengths, each of which
stopped a gate altogether. An independent review read it, and then gave the simulator what those tests had left out: other
lengths, a gate that loses only some of its links, relief, two drains, and a restart followed by a stall.

## What broke

Figures are skipped final ticks, over all 12 to 47 players of a show, in five seeds. Each is now 0, and has a test.

| Fault | Skipped | Why | Now |
|---|---|---|---|
| A gate stalls for 900 ms | 20 to 65 | Its players hang up at 800 ms. It wakes, and tells the partner that all is sent before their hellos get there. | After 500 ms with no progress it is covered for 2 s more, as after a restart. |
| A gate loses the sim nodes, and keeps the rest | 714 to 1,547 | A tick with no scenes counted as sent. And answers kept its players there, seeing nothing. | Heartbeats stop at the last whole tick. A client leaves a gate that has not shown its body for 800 ms, if the partner is sending. |
| A partner restarts, and 3 s later the gate stalls | 0 to 66 | The gate believed that the partner still had its players, and even passed over the ticks that it "covered". | A partner that has started again is named anew. |
| Relief | 0 to 3 | A player moves as soon as the new partner is ready, and so never says that it is. The old gate then sent no final ticks after `Hush`, and one lost hello left a gap. | A hushed player is always sent final ticks. |
| Both of a player's gates are drained | 0 to 36 | The same, for a player who ends up at a third gate. | The same. |

Two broke the ceiling, with 260 players who had asked for 200 kbit/s:

- **210 kbit** when both gates were drained. The third gate left no room for the first one's final ticks. A gate now leaves room for 700 ms after any resume.
- **220 kbit** when the player's word that they were dialling a partner was lost, and that partner was covering. It showed only once partners covered for longer, as above. A gate now leaves room from when it names one.

And two in which one party could harm others:

- **One player could make partners send for a whole gate.** With a budget of 100 kbit and 80 pings a second, the pongs left no room for their frames. A gate
  reports the last tick that *all* its players were sent, so it seemed stalled. A player whom their own traffic holds back is now left out.
- A gate that claimed to have sent ticks of the far future starved the players who left it. The partner believes only ticks that it knows to be final.

On real processes (240 players, stalls of 250, 600 and 900 ms) no tick was then late or skipped, but the coarse grid's gap was 2,176 ms: its cycle of 1.6 s and the stall.
The grid now makes up for rounds that never came. A first try gave the credit to the next frame, and changed nothing on real processes, probably because that frame is often empty after a stall.

## Choices, and a wrong guess

The late waking could be mended in the clients, by keeping the silent gate's connection until the partner has welcomed. But then a client could not tell a move from a
failure, and uses that to learn that UDP is cut. Mending it at the partner costs 2 s of doubled final ticks after a stall of over half a second.

I first took a gate to be stuck if its partner had covered 15 ticks more than it had sent. After any pause in finality that could be true of every gate at once, which would
double everyone's frames just as they catch up. It goes by time.

Leaving out starved players broke a test: final state was 512 ms old. The room that a gate leaves for a partner that is not really sending had crowded out the player's whole
frames, and the partner had been hiding that. When room is that short, a gate now sends final ticks alone.

## What held

No input got two answers or a wrong one. Wrong clocks of 200 ms and 5 s either way, losing only the directors or only the log, congestion, and a
stall after a restart of the schedule cost no final tick. By reading: a partner's seat passes the same ticket, ban and epoch checks as any other, and pays from the same meter.

## What was left

[Every final tick](every-final-tick.md) mended the first and the last of these.

- A gate that has lost some sim nodes *and* some of the other gates still costs final ticks: 17 and 5 in two of five such shows. It replaces a partner that it cannot hear, though that one is covering.
- When all sim nodes pause for 700 ms, or the log loses its majority, a show skips 125 to 231 ticks as finality catches up: a gate keeps only 12. The guard is waived then.
- Seats and meters belong to a gate's threads. One ticket can hold a seat, with its allowances and its 300 kbit, on each thread of each gate.
- Bots hang up the gate that they are leaving if the move's first try fails, where both clients keep it. So a rehearsal of two drains at once may show gaps that players would not have.
