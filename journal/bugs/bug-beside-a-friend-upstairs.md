# A joiner landed on another floor than their friend

**Found by** an independent test of the clients, which saw it on a balcony and suspected it of a terrace.

**How it showed.** Of 100 who joined beside one friend in a corner of `balcony.venue`'s balcony, 51 landed under it.

| Where the friend was | Cause | Test, in `world`'s `floors` |
|---|---|---|
| In a crowd on a deck | Each distance was searched on both floors before the next | `a_joiner_lands_on_their_friends_floor_though_there_is_nearer_room_under_it` |
| In a closed zone on a deck, or over one | The zone hid their floor, or the one under it | `a_joiner_lands_on_their_friends_floor_though_the_friend_is_in_a_zone_that_is_closed_to_them_or_over_one` |
| On a solid terrace | A floor counted only if there was another under that very spot | `a_joiner_lands_on_their_friends_floor_on_a_solid_terrace_or_at_its_foot` |
| By a railing, on a deck that is a block | Every block's top counted then, also the railing's | `a_joiner_lands_on_their_friends_floor_next_to_a_railing` |

**Fix.** The friend's floor is found without regard to zones, and searched to the full 24 m before any other. Tops of blocks count if they are level with it.
One whose friend is on a closed stage, or outside their area, still lands on the nearest ground, unless that friend is over another floor.

**Cost.** Where there is no room within 24 m, a venue of one floor now takes six short searches in place of three, from the same budget. A joiner whose friend stands on a tower in their area lands on it too.
