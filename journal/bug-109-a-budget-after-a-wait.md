# Bug 109: a budget is passed as the venue comes back from a wait (open at the full 300 kbit)

**How it showed.** In the audit's story `long-wait`, just after the directors came back. On 3eedaac three players who had asked for 200 kbit/s were sent 214 to 216 in one second.
On 5f14f23 five were sent 212 to 259, and one with no lower budget 301. In the simulator two shows of four reached 210 and 225.

**Cause.** Ticks become final many times faster than usual, so every gate seems behind and partners step in. A former partner sent 13 ticks and a page of cues at once, 4.5 kB, of which the player's gate is not told: it bills one tick a round.
In the audit's packets, a partner that became the gate also took the old one to have sent little, as it was behind, though it had just sent 9 kB.

**Fix,** for budgets from 200 to 299 kbit. For 1.4 s after final ticks have come in a rush, a gate leaves 5,000 bytes free of all but final ticks, cues and replies. And a partner that takes over from a gate that is still sending, however far
behind, takes the last second to have been full.

**Test.** `a_budget_of_200_kbit_holds_as_the_venue_comes_back_from_a_wait`. It shows the two changes together, and not each alone.

**Cost.** On such a budget, 40 kbit less of the farther crowd and of old ticks for those 1.4 s.

**Still open.** Nothing has changed for a player with no lower budget, where the same two rules would slow everybody's catching up after an outage, and that has not been measured. The story has been played once since, on 155725d, and kept every budget; just before the fix five players had 212 to 231 of 200. It stays an expected failure in `audit/quick.txt`.
