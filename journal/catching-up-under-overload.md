# Catching up under overload

**The problem.** The black-box audit saw final state 500 to 1,100 ms old for seconds on end, with no late tick. An overloaded
gate sends a frame every second tick, held to one packet, and that is full with one provisional scene and two final ones. So a
delay, once built up, stayed, and grew with every slow round until ticks were skipped.

Both cures were tried in simulated time, on a gate that can send each of 100 players a packet every 2.5 ticks, after a stall of
240 ms in the announcements (`a_gate_that_stays_overloaded_still_catches_up_on_final_ticks`).

| Cure | Age of final state, 2 to 3 s after the stall |
|---|---|
| Add overdue ticks in further packets, up to the ceiling | Up to about 600 ms. Three packets a frame made rounds three times as long, which made three packets necessary. |
| Leave out provisional state in four frames of five, and add only packets that are full (kept) | 340 to 431 ms |

The wrong guess was that the gate lacked leave to send more. It lacks time, so what final state gains something else must lose (P9).

The second cure still showed one frame at 466 ms. Players are sorted by place once a second, and one whose slot changed from odd
to even waited a round longer. They now keep their turn.

**What is left.** A packet holds three scenes, so a gate that cannot send each player ten packets a second cannot carry final state,
whatever it leaves out. At 7.5 a second it skips a quarter of the final ticks, and the rest are up to 820 ms old; at 10 it skips hardly
any and never catches up (up to 790 ms). That misses the guards, and the only cure is more gates. The test at first had the slower gate,
and that case was replaced by one at 13. It is back as a test of its own, which holds what can be held: order, and a bounded age.

Since then such a gate [sends the newest ticks](spells-of-slowness.md), and those are under 450 ms old.

## With half the time, in mid-show

That was one gate, whose players only listened. When a whole venue was starved, 1,342 ticks of 1,800 were late, and players went without one 362,484 times.
In the simulator three gates now lose their time together, with 30 players each who act 30 times a second. A sound gate sends such a player about 42 packets a second. These have time for 20, or for 15.

Each row adds to the one above. It has the ticks that reached some player after 500 ms, of about 10,800 in a show, for each seed that was played.

| | 15 packets a second | 20 |
|---|---|---|
| Before | 3,206; 2,646; 2,816 | Not played |
| A frame takes every waiting tick. Lone answers, and cover for slow partners, stop as soon as the round under way shows that they must | 6; 92 | |
| A gate that is short of time waits 60 ms, and not 25, before it covers for one that has not heard. With other changes to rounds and partners | 23; 39 | 11; 0 |
| One pong a second. No covered tick is left out while it can be in time | 0; 15 | 4; 0 |
| *The simulator tells a frontend how long its packets took, as a real shell does* | 94; 0; 6; 14; 10; 10 | **94 to 621** in eight |
| A bucket goes on filling while packets wait to leave. A slice is sized by the frames that the last one really had | 0; 0; 7; 0; 6 | **0** in five, and 433 ms at worst |

The changes within a row were not played apart. No budget was passed in any.

- **A packet no longer holds only three scenes.** That rule was older than the packing of frames. Nine final ticks in a row fit beside provisional state, which therefore never gives way now.
- **Slowness fed itself twice.** Each gate covered for the others, which were exactly as slow. And a client pings with every input while its answers are slow, so a third of a starved gate's packets were pongs.
- **A slow turn emptied buckets.** A player's bucket stood still for as long as their packet waited to leave. That is needed only as far as it would otherwise have overflowed. With long turns it left a few kB a second of the 35.
- **Slices never settled.** A round's short last slice was quick, which doubled the next.

The ticks that are still late with a third of the time are those of the first two rounds, when a slice still holds all 30 players and the simulated gate hears nothing meanwhile.

### On real processes

**It does not hold there.** `ten-thousand.toml` was cut to 4,000 players and 19 s, on three gates of one thread, which need about three quarters of a core each. From 11 s on, every frontend lost 65% of its time in stalls of 2 to 10 ms.
That leaves a little under half of what it needs. Three runs each, in turn, on a quiet computer of 32 cores:

| | Late ticks, of about 240 after the onset | Ticks that a player went without | Timely inputs accepted, % | Acknowledgement, p99, s |
|---|---|---|---|---|
| Before | 249, 250, 249 | 721,000; 778,000; 699,000 | 72, 74, 77 | 5.0, 5.2, 4.6 |
| After | 190, 190, 236 | 4,600; 398,000; 610,000 | 99.99, 88, 76 | 0.4, 2.5, 4.9 |

The last run's computer was not quiet. In the first, the median round ended 167 ms into its tick, so ticks were late and nearly none was skipped. In the others some rounds ended after 3 s.

We infer, and have not traced, that reading starves writing, which the simulator cannot show as it charges nothing for a read. An answer that waits for a slow round is overdue, so the client repeats the input and copies it to its partner.
Then a queue forms, slices shrink to eight frames, and each turn reads for 4 ms. What to try next: send `Backlogged` with the frames of a gate whose partners are as slow, since that stops copies and most repeats; give frames a fixed share of each turn; and charge reads in the simulator.

## Frames before reading

That run was played again before these changes: 250 ticks were late, players went without one 560,780 times, and every player lost their gate, some twice. Each sent 38 packets a second, where 10 are inputs.

- [One stall had shrunk every later slice](bugs/bug-one-stall-shrinks-slices-for-good.md) to eight frames. That was the larger part of "reading starves writing".
- A thread whose round takes over 100 ms is *starved*. Its frames hold only the nearest and final ticks, its slices no longer give way to reading, and ticks that one packet cannot hold go in further ones.
- A thread that is short of time sends lost ticks again, within its usual share of searches. It sent none, so every lost packet was a skipped tick.
- A thread with no time to spare, whose partners have no room, says `Backlogged` with its frames. That stops copies and most repeats.

With 2,600 players, whom both builds let in all but 42 of, one run each on a busy computer. The later build was the less optimised.

| | Late ticks, of about 250 after the onset | Ticks that a player went without | Worst age, ms | Timely inputs accepted, % | Lost connections |
|---|---|---|---|---|---|
| [Before](../benchmarks/runs/one-computer/starved-gates-before.json) | 230 | 373,656 | 2,496 | 71.8 | 4,022 |
| [After](../benchmarks/runs/one-computer/starved-gates-after.json) | 38 | 0 | 677 | 99.94 | 0 |

Another run after, with 2,568 in, had 89 late and none skipped. The changes were not played apart, so "the larger part" is an inference.
**Ticks are still late** whenever a round takes over about 160 ms: `a_gate_with_time_for_a_packet_in_every_sixth_tick_sends_final_ticks_in_time` is expected to fail. A gate that has no time for one packet to each player in that span cannot do better.
