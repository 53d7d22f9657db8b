# Bug 84: traffic passed the ceiling, or a lower budget

| When | Was | Cause | Now |
|---|---|---|---|
| The venue comes back from an outage | 303.8 of 300 kbit | The old gate and the new both sent the backlog | A hushed gate sends no tick that is late already |
| A gate is relieved | 201.5 of 200 | The new partner answered each of a far player's repeated hellos, which nobody counted, and the old gate left too little for the frames of both | A partner sends two replies a second at any budget. A gate that has asked for a move leaves 2,500 bytes, where it left 1,500. Under 300 kbit a partner that takes over from a sound gate takes all the rest of the last second to have been spent |
| A drain, at 100 kbit | 117.7 of 100 | Two gates' final ticks, two in a frame, take all of such a budget, so it was allowed to reach 140 | Under 140 both send three in a frame, which takes three quarters of it. A hushed gate sends no cues, a partner none in its first 600 ms, and a gate repeats its welcome only twice a second. While a player moves or has just joined, 1,900 bytes are left for both gates' replies, and a gate that asks them to move takes the rest of the last second to have been spent |

A gate's word that it has sent a tick leaves out those who wait for a frame of several. So their partner now begins one or two ticks earlier, and does not skip those on becoming their gate. Before, they could lose one when the gate died.

**Tests.** `the_ceiling_holds_as_the_venue_comes_back_from_an_outage`, `a_budget_of_200_kbit_holds_while_a_gate_is_relieved`, `a_budget_of_100_kbit_holds_through_a_drain` and `a_budget_of_100_kbit_holds_at_a_concert_whose_gate_dies_pauses_slows_or_drains`.
The gate's own tests of the ceiling, the simulator's, the bots and the audit no longer allow a budget under 140 to reach 140.

**What failed.** With two ticks in a frame and no loan to a partner, the drain still reached 104 kbit, and with a slow gate five final ticks came 1.4 s late. Keeping 600 bytes free all the time left a player 82 kbit of 100.

**Cost.** About 8 kbit less of the farther crowd while a player is being moved. Under 140 kbit, while two gates send or may: final ticks are up to 33 ms older, provisional state comes two or three times a second, and the coarse grid waits.
The margin at 100 kbit is a few percent, and is measured, not proved.

**Review.** A review played twelve seeds of each of the last two tests, and two of the concerts reached 101 kbit. `a_budget_holds_while_partners_cover_a_gate_that_is_slow_stalls_dies_or_is_drained` reached 102.6 on a new deal of seeds.
The gate had filled the second, and then came what nobody had left room for: a far player's pongs, their own state, a slow gate's half-empty frames, and a new partner's welcomes. Under 140 kbit, while two gates send, all but final ticks and cues
now leaves 400 bytes more, and a second's pongs. That costs up to 9 kbit of provisional state meanwhile. The concert's test has gained the two seeds. A flat 600 bytes left a player who sends no pings only 83 kbit of 100, which the gate's own test refuses.
