# Bug 105: a late cue on a thin line, after a change of gate

**How it showed.** In the audit's story `thin-lines`, a player with 100 kbit/s, whose gate was paused, was sent a cue 87 ms after its tick.

**Cause.** A partner may spend a sixteenth of a low budget on cues, so one full page takes it over a second to pay for. It went on waiting for that after it had become the player's gate.

**Fix.** It forgets the debt as it takes over, and its next page begins with the cues that it has not sent yet.

**Test.** `a_partner_that_becomes_the_gate_of_a_player_on_a_low_budget_sends_the_next_cue_at_once`.

**Cost.** None. The ceiling holds the page back as before, if there is no room.

**Review.** Read only, and nothing found.
