# Bug 105: a late cue on a thin line, after a change of gate (open)

**How it showed.** In the audit's story `thin-lines`, a player with 100 kbit/s, whose gate was paused, was sent a cue 87 ms after its tick.

**One cause.** A partner may spend a sixteenth of a low budget on cues, so one full page takes it over a second to pay for. It went on waiting for that after it had become the player's gate.

**Fix,** for that. It forgets the debt as it takes over, and its next page begins with the cues that it has not sent yet.

**Test.** `a_partner_that_becomes_the_gate_of_a_player_on_a_low_budget_sends_the_next_cue_at_once`.

**Cost.** None. The ceiling holds the page back as before, if there is no room.

**Review.** Read only, and nothing found.

**Still open.** On 69455a5, which has that fix and those of bugs 84 and 101, the story had 23 late cues, to six players, by up to 1,145 ms. On 155725d it had 25. The cores had time to spare, and no tick was over 426 ms old.
One player had 100 kbit/s. Their partner sent one page of two cues while it covered, and after it had become their gate it sent none for another second, though its final ticks came steadily. So it seems to be the budget that holds the page back.
From then on it sent two cues each half second, and eight were late before that had made up for it. No fix has been tried. The story is an expected failure in `audit/quick.txt`.
