# Bug 1: final scenes that left out near bodies

**How it showed.** When one lot's scene reached a gate over 60 ms late, players at the cut got a final scene with the right digest and 31 bodies, of which
half were not their nearest. The partner's copy differed. Players of the late lot never got the tick, even when they asked.

**Causes.** The gate indexed what it had, marked the view incomplete, and sent it all the same. It dropped a scene that came after that. Two relatives:

- It learned a tick's lots from the announcement three ticks before. Without that one, as just after a start, it could not tell what it lacked.
- Of bodies equally near, it kept the first in its index, whose order depends on a row depth that each gate picks for itself.

**The fix.** There is no incomplete view any more. An announcement names its own tick's lots. A tick that lacks a scene or its announcement is passed over, so partners
step in, and is asked for again for 64 ticks. Once whole it is sent unasked if it is recent, and otherwise on `Missed`. Ties go to the lower body number.

**Tests.** `gate::tests::finals`, `the_nearest_are_the_same_in_any_index`, and the simulator's oracle, which now holds every final scene against the true
nearest and its other copy (`a_final_scene_is_whole_though_its_gate_has_lost_some_sim_nodes`). Each fails on the old code.

**Cost.** While a gate lacks any lot of a tick, none of its players get that tick from it, however far from that lot they stand. An announcement has a byte or two more for each lot
(inner protocol 6). A gate may hold 96 ticks of scenes, where it held 32.

**Review.** Two reviews read it, the second with scenes that come before their announcement, a faulty node's, ties and a gate that starts. No way was found to index a tick without one of its lots, or to wait for one without end. A tick that a gate cannot make whole within 64 ticks never comes from that gate.
