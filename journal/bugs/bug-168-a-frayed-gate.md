# Bug 168: a gate lost its scenes just as its players changed partners

**How it showed.** Found by the simulator, when other fixes had dealt its seeds anew. A gate could not reach the three nodes of one lot, nor hear a partner. Two final ticks reached a far player 1.9 s late.
Of 60 such shows 4 had late ticks, up to 3 s.

**Cause.** After 1.2 s the gate names another partner, and the player hangs up on the one that was covering. The nodes stopped sending scenes after 1.1 to 1.5 s, as the gate's renewals did not reach them. So it failed just when nobody covered.

**Fix.** A node goes on sending for 4 s. Then 1 show of the 60 had late ticks, up to 716 ms.

**Test.** `a_gate_that_loses_some_sim_nodes_and_some_gates_costs_no_final_tick`, which failed, and is unchanged.

**Cost.** Scenes go to a dead gate for 2.5 s longer.

**The rest, traced.** Four shows of 160 still had ticks up to 716 ms old. In the one that was traced the gate could hear no partner, and so told its players that it had none to offer. They hung up on one that was sound, and had nobody when the scenes stopped 2 s later.
Both clients now keep a partner until another is named, and then until that one is ready, as in [bug 76](bug-76-newcomers.md). All four shows pass, and `a_gate_that_has_lost_every_node_of_a_lot_costs_no_final_tick` is no longer expected to fail.
A gate with no other partner goes on billing a dead one until the player gives it up, for 1 to 2 s more.

**Review of the longer sending.** The frayed gate was not tried on real processes. A gate that is paused now wakes to more scenes, so one was paused 26 times for 2 to 6 s, with up to about 200 players. It had the newest final tick within 1.1 s in all but one.
That one took 6.3 s, while two clusters shared three busy cores. It did not come again in eight more pauses of the same length, and was not explained. Before the fix the longest of 23 took 1.0 s.

**Review of the kept partner.** The change was read. With two gates, each was paused for 2.5 s, three times in all: no final tick was late, and no connection was left over. The frayed gate itself has still not been tried on real processes.
