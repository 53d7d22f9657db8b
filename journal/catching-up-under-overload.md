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
