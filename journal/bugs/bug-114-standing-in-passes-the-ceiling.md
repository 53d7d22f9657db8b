# Bug 114: a partner that stands in passed the ceiling

**How it showed.** A review cut two sound gates off from each other in `gate::tests::standing_in`, and had the players' lines lose 110 ms of packets. One player was sent 302 kbit in a second, and 366 when the bursts came closer together.

**Cause.** The fix of [bug 85](bug-85-the-worst-frame.md) has a partner send the whole crowd while the player's gate is silent to both. A cut makes it silent to the partner for as long as it lasts, and after a burst of loss
the partner's frame may be the first to come. The player's own gate keeps the account, and knows of none of it.

**Fix.** A client asks only once it has heard its partner alone for 50 ms. A partner stands in only for the first 2 s of a gate's silence, by when a dead gate's players have moved. That also bounds what a client can get by lying.

**Tests.** `gates_that_cannot_hear_each_other_pass_no_ceiling_when_a_line_loses_bursts` and `gates_that_cannot_hear_each_other_pass_no_ceiling_when_only_the_path_from_the_players_own_gate_loses_bursts`. Without the fix they show 366 and 359 kbit.

**Cost.** Standing in begins up to two ticks later.

**The first 2 s.** That left a player who lost what their own gate sent, and not what their partner did, early in a cut: 362 kbit. Two more rules see to it.

- A player's asking names the newest tick that they have heard of. If that is later than any that the gate has told its partner of, the gate outlived the cut, and the partner does not stand in.
- If both lost the gate at the same moment, neither can tell it from a death, but the gate can. A client that asks its partner sends its own gate a receipt too. If that shows that the gate's messages are overdue or lost,
  and the gate has not heard that its partner is quiet, it bills whole packets for the partner for 250 ms.

The tests are `gates_that_cannot_hear_each_other_pass_no_ceiling_though_a_burst_is_lost_in_the_first_two_seconds_of_the_cut`, `gates_that_cannot_hear_each_other_pass_no_ceiling_though_a_burst_is_lost_from_the_very_first_moment_of_the_cut` and `however_long_the_burst_is_and_though_it_begins_before_the_cut`. They showed 362, 349 and 316 kbit, and the last 319 with the first rule alone.
It costs a player whose gate is silent ten more packets a second to that gate. One who loses three frames in a row while their partner covers, or has just died, gets less of the crowd for 250 ms.
If the way up is lost too, the receipts come later by as long as the gate's own packets are being lost. No test has that.

**Review** of those two rules. Read only, and nothing found. The expected failure now passes with its limit unchanged. No cut between two gates was played on real processes.
