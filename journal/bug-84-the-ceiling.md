# Bug 84: traffic passed the ceiling, or a lower budget

| When | Was | Cause | Now |
|---|---|---|---|
| The venue comes back from an outage | 303.8 of 300 kbit | The old gate and the new both sent the backlog | A hushed gate sends no tick that is late already |
| A gate is relieved | 201.5 of 200 | The new partner answered each of a far player's repeated hellos, which nobody counted, and the old gate left too little for the frames of both | A partner sends two replies a second at any budget. A gate that has asked for a move leaves 2,500 bytes, where it left 1,500. Under 300 kbit a partner that takes over from a sound gate takes all the rest of the last second to have been spent |
| A drain, at 100 kbit | 117.7 of 100 | A budget under 140 yields to final ticks while two gates send | **Still so** |

**Tests.** `the_ceiling_holds_as_the_venue_comes_back_from_an_outage` and `a_budget_of_200_kbit_holds_while_a_gate_is_relieved`. `a_budget_of_100_kbit_holds_through_a_drain` is expected to fail.

**What failed.** Without the loan to a partner the drain still reached 104 kbit, a killed or drained gate 105, and with a slow gate five final ticks came 1.4 s late. Two gates' final ticks alone take nine tenths of such a budget. It would take
a change of gate in which only one of them sends.

**Cost.** About 8 kbit less of the farther crowd while a player is being moved.
