# Bug 101: a far player on a thin line took over 2 s to play again

**How it showed.** In the audit's story `thin-lines`, a player with 140 kbit/s, 224 ms away, was sent no provisional state for 2,001 and 2,034 ms when their gate failed. In the simulator, from 200 to 300 ms away, it took 2.3 to 2.5 s in every show.

**Cause.** The partner became their gate after 1.4 s, and then sent nothing but final ticks for a second. It took the old gate's last second to have been full, held room back for both gates' final ticks until the player had confirmed a new partner,
and let a page of cues go first.

**Fix.** Provisional state still gives way, but not altogether. A player who has had none from their gate for 400 ms, or none yet, gets their own body and its nearest in the frame that carries their final ticks. The longest wait is now 1.6 s.

**Test.** `a_far_player_on_a_low_budget_plays_again_well_within_2_s_of_their_gate_failing`, whose limit is 1.7 s. The story is no longer an expected failure.

**Cost.** About 3 kbit/s while room is short, which cues wait for.

**Review.** A review played twelve concerts at 100 kbit whose gate dies, pauses, slows or drains. The longest wait for a player's own state was 1.57 s.
