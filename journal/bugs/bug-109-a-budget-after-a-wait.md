# Bug 109: a budget is passed as the venue comes back from a wait

**How it showed.** In the audit's story `long-wait`, just after the directors came back. On 3eedaac three players who had asked for 200 kbit/s were sent 214 to 216 in one second.
On 5f14f23 five were sent 212 to 259, and one with no lower budget 301. In the simulator two shows of four reached 210 and 225 of 200, and three of twelve 314 to 339 of 300.

**Cause.** Ticks become final many times faster than usual, so every gate seems behind and partners step in. A former partner sent 13 ticks and a page of cues at once, 4.5 kB, of which the player's gate is not told: it bills one tick a round.
In the audit's packets, a partner that became the gate also took the old one to have sent little, as it was behind, though it had just sent 9 kB.

**Fix,** for budgets of 200 kbit and more. For 1.4 s after final ticks have come in a rush, a gate leaves 5,000 bytes free of all but final ticks, cues and replies. And a partner that takes over from a gate that is still sending, however far
behind, takes the last second to have been full.

With those two rules one show of twelve still reached 305 of 300: the backlog's own ticks had taken the room that was left for a partner. So they leave it too, if even the newest is over a second old. The most in 24 shows is now 284.

**Tests.** `a_budget_of_200_kbit_holds_as_the_venue_comes_back_from_a_wait` and `the_full_budget_holds_as_the_venue_comes_back_from_a_wait`.

**Cost.** 40 kbit less of the farther crowd and of old ticks for those 1.4 s. A player who moves from a sound gate is sent a little less of the whole crowd for a second.

**Not a bug.** A former gate that has been silent for over 2 s counts as still sending. A player would have left a dead one by then, so it is probably only cut off from its partner, and a wrong guess costs a second's spare room.

**The story again.** `long-wait` kept every budget. That says little: the computer was starved, and ticks were seconds late.

**Review.** On ten quiet cores `long-wait` kept every budget, once, and failed only for bug 96. On 749d659 it had 309 of 300 and 204 of 200. The change was read, and nothing found. The older test's shows and limit are as they were.
