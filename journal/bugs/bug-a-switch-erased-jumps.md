# W3: a switch erased jumps, emotes and surfing

**Who found it.** An independent test, on real processes.

**How it showed.** A jump that was accepted for a generation's last tick never left the ground. Every emote ended, and every surfer fell 1.9 m.

**Cause.** An opening made each body anew, at rest. That was meant for a change of physics, and was done at every switch, upgrade and restore.

**Fix.** From the eighth rules on, a body goes on as it was if its world had the sixth or later, since when the crowd has moved the same. Only its intent ends, with its player's connection.
A surfer keeps their stance, or they would fall. Their shard opens with that intent on its books, and lets it lapse as any other if the player does not come back.

| Not chosen | Why |
|---|---|
| Keep every intent | The new generation does not know when each player was last heard. One who had just gone would walk for 1.4 s before the switch and 1.5 s after it, against P6's 2 s |
| Keep the motion of the fourth and fifth rules too | Some fields of a body meant other things then |

**Tests.** `a_jump_a_shove_an_emote_and_speed_go_on_in_a_new_generation_and_only_a_surfer_keeps_an_intent`, `a_shard_opens_ready_to_let_a_surfers_intent_lapse` and `a_generation_opens_with_a_jump_under_way_and_one_of_the_seventh_rules_as_it_did`.

**Cost.** It needs version 8 of the rules. A body that was running slides to a halt in a new generation's first ticks. A surfer whose player left just before a switch may stay up for 1.5 s after it, but asks to be carried nowhere.
