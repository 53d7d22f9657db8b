# A partner had no room for a long cue

**Who found it.** CI, once, in `no_cue_is_late_and_the_band_stays_in_view_when_a_gate_or_the_logs_leader_fails`. A search of 80 seeds found one more, with five late cues.

**How it showed.** After a gate's death, far players were told a cue up to seven ticks after its own.

**Cause.** On the full budget a partner has 350 bytes a tick, and sends a frame of 290 to 400 in each. A cue of 490 bytes found no room for 730 ms, and those behind it waited too, until the player had moved.

**Fix.** While a cue waits, a partner saves final ticks up until they are due, as it always does on a low budget. Three in one frame cost half as much.

**Test.** `a_partner_that_sends_every_final_tick_finds_room_for_a_long_cue_at_once`, in the gate.

**Cost.** Two or three covered ticks are up to 100 ms older for each such cue, and still under 450 ms.
