# G2 and G4: cues were lost while a player was cut off, and late after a switch

**Who found it.** Independent tests, on real processes.

**How it showed.** Cut off for 45 s at four cues a second, a player never got 62 to 68 of 201. After a switch, new cues came up to 5.9 s after their ticks.

**Cause.** The sheet kept 128 cues, since every gate was sent all of it at each change. After a switch a client asked for all of them again, to learn the new ticks, and a gate sent one page in a round trip or 200 ms. So to keep more would have made G4 worse.

**Fix.** [Three changes](../every-cue-for-90-seconds.md): the sheet keeps every cue for 90 s and gates are sent only what has changed; a gate sends a backlog at half the player's budget; and after a jump a client says which cues it has had, so it is sent only those that still hold.

**Tests.** `every_cue_is_kept_for_90_seconds_and_a_gate_is_sent_only_what_has_changed`, `a_player_who_was_cut_off_for_45_seconds_has_all_their_cues_within_four`, `after_a_switch_a_player_is_sent_what_holds_and_what_they_lack_but_no_ended_cue_that_they_have_had` and `a_player_who_asks_for_the_new_ticks_says_which_cues_they_have_had`.

**Cost.** Eight bytes in `CuesHeard`, only between a jump and catching up. A gate of af424dcd takes those for malformed, so servers are upgraded before clients. A client of af424dcd is still sent every kept cue again after a switch.
