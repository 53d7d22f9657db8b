# Bug 43: cues starved a player of provisional state, and of cues

**How it showed.** A player at 100 to 140 kbit/s whose gate or partner had stalled got only final ticks from then on, for as long as long cues kept coming.

**Cause.** Their gate billed them for a former partner until they confirmed a new one's name. With that partner's supposed repeats of cues the bill took all the room, so the
`Partner` message was never sent, and the bill never ended. A page of cues that found no room was dropped, and counted as sent.

**The fix.** Replies, `Partner` and `Move` use the room of final ticks. Under a lower budget each gate has a share for cues, and a partner is billed for no more than its share. A page that finds no room
stays due, and provisional state gives way until it has gone.

**Test.** `a_player_on_a_low_budget_plays_on_and_gets_every_cue_after_a_gate_has_died`.

**Cost.** Under 300 kbit/s cues are repeated less often: at 100, a full page of news every 0.4 s, and a repeat every 0.8 s.
