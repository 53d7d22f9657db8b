# Bug 12: an intent ended while its player was heard

**How it showed.** With the control group away for 6 s, nearly every held key was ended, although gates read those players' hellos ten times a second. So were a few of far players who
redialled just as a gate began to drain.

**Cause.** A gate told the shards only of seated players. A resume waits for the control group, and a draining gate refused one without reading its ticket.

**The fix.** A gate reports a caller by their player's number as soon as the ticket is checked: a resume, a partner's hello or a standby, also at a draining gate. It reports seated players with
both numbers, so each replica knows whose a body is. A replica that has started since does not know, and ends no such intent while the control group is away.
Both clients take only a seated gate's pong as proof of being heard, and so make their intent again after a long wait for a seat.

Naming the body in the hello would have changed the players' protocol, and let any ticket keep any body moving. Ending no intent while the control group is away would not have mended drains.

**Tests.** `a_held_key_walks_on_after_the_control_group_was_away`, `an_intent_is_made_again_after_a_long_wait_for_a_seat` and `the_shards_are_told_of_a_player_whose_resume_waits_or_is_refused_for_a_drain`. The simulator's oracle now
judges lapses by every packet, and under faults.

**Cost.** Up to 10 bytes more for each player in each report to a shard (inner protocol 6). A draining gate checks tickets before it refuses them.

**Not covered.** A gate that has not heard the control group since it started cannot check a ticket, and so hears nobody.

**Review.** A review made a shard's leader deaf to one gate, whose players had no partner and only held keys. Their intents lapsed though both followers heard of them, and no client made its own again, as the gate
went on replying. A leader gave way only for inputs that it missed. It now does for those reports too (`a_held_key_walks_on_though_the_shards_leader_cannot_hear_its_gate`).
If no replica of the shard hears a player's only gate, the intent still lapses, as it must: their stop could not arrive either.

A caller counts only for the player of a ticket that the gate has checked, so a stranger keeps nobody's intent alive. Another device of the same player can, by standing by or asking to resume.

A second review read whether this lets anyone pass the lead round. Reports go to every replica, so no player can choose who hears them. One lost report is far inside the leader's patience, and a replica that has given way is not handed the lead for that reason within a minute.

## A far player who is heard only by their partner

**How it showed.** Found by a check of the clients, on real processes. A gate lost its links to a shard for 5 s, and went on sending frames. Its players who held a key 200 ms or more away stood still, and stayed so.

**Cause.** The keep-alive went only to the player's own gate. The partner was pinged 1.5 s after its last pong, which from far away is over 1.9 s apart.

**Fix.** While an intent is active, both clients also send their partner something every 500 ms: `CuesHeard`, which draws no reply, so that traffic to the player is as it was.

**Test.** `a_far_players_partner_hears_them_twice_a_second_while_they_hold_a_key`, and the recorded conversations for TypeScript.

**Cost.** Up to two small packets a second from each moving player to their partner. A client of e83258b does not send them, so `and_so_it_does_with_a_client_of_e83258b` is expected to fail. `a_far_players_held_key_walks_on_though_no_replica_can_hear_their_gate` is the same show with today's client.

**Review.** On real processes all 15 held keys, from 15 to 280 ms away, walked on through the cut. That was the TypeScript client; the Rust one was only read.
Another case was found, which is older than this fix. A shard's leader and one follower that are cut off together for 4 s are still a majority, and end the intents of players whom the third replica hears.

## A shard's majority that is cut off together

Found by a review, on real processes. A leader and one follower lost all links but the one between them, and logged a lapse for every moving body. A leader that hears neither the control group nor any gate now listens on, until half a second after that ends
(`a_shard_that_hears_neither_a_gate_nor_the_control_group_ends_no_intent`). If every gate has really died with the control group, intents end up to half a second later than they did.

**Review** of that, on real processes. With two replicas cut off together for 2, 4 and 7 s, all who were heard walked on, and the silent stopped within 51 ticks. Nothing was found.

## A gate and its partner that are both cut off from the shard

**How it showed.** Found by a check of the clients, on real processes. The gates lost their links to a shard for 2.2 s or more, and went on sending frames and pongs. All six players who held a key stood still, and stayed so after the cut had healed.

**Cause.** The shard must end such an intent, as a stop could not reach it either. But the clients made it again only after a silence of their gate, and there was none. That was the third way found for an intent to lapse unseen.

**Fix.** Both clients have stopped guessing. They make an active intent again whenever it is 1.5 s old, so every silence that is long enough for a lapse holds an input. That one is refused as late and made again, or takes the player to another gate.
The watch on silences has gone.

**Test.** `a_key_that_is_held_is_made_again_before_it_could_lapse_unseen`, and the recorded conversations for TypeScript. `an_intent_that_lapsed_while_the_line_was_down_…` asked for no input in ten calm seconds. It now asks for exactly six.

**Cost.** One input in 1.5 s from each player who holds a key and does nothing else. One that is made in an outage is refused as late. A client of e83258b still stands.

**Review** of that, on real processes. With every gate cut off from the shard for 4 s, all six walked on, having changed gate three or four times meanwhile. The tests were only read.
`an_intent_that_lapsed_while_the_line_was_down_…` is as strict before the outage. After it, it no longer bounds how many inputs are made, and it lets the one that waited be late.
`an_intent_that_lapsed_while_a_queue_on_the_way_down_emptied_is_made_again` asks only for some later input, which there now always is. The simulator's held key is stricter about lapses, and no longer tries `act_again`.

**Since that review,** the test of an outage has an upper bound again, and the test of a queue asks for an input within the silence, and for one that is accepted after it.

**Closed.** What was left concerned only clients of e83258b. Protocol 3 refuses those, and the expected failure is deleted.
