# J12, J22 and a cancelled join

**Who found it.** J12 was seen in an independent check of clients' records. The others were known from reading.

| Id | What happened | Cause | Fix | Test |
|---|---|---|---|---|
| J12 | A takeover ended the old session's intent up to 300 ms before its welcome, while that was still heard | The lapse went into the oldest open tick | It goes no earlier than the tick in which the shard learns of the takeover | `a_takeover_ends_the_old_sessions_intent_soon_after_it_and_not_before` |
| J22 | A newcomer was held for 5 s anew at each change of gate | No gate knows of another's hold | The client asks for a partner at three gates, and then joins without | `a_newcomer_whom_three_gates_have_held_joins_at_the_next_with_no_partner` |
| | A join that had been cancelled could replace a later session | Only one who left the queue had the log end their session. Others waited 1.5 s, and asked whether they had a body | Every cancelled join has it ended, at once, and a spectator's too | `a_plain_join_that_is_cancelled_has_the_log_end_its_session`, with the log's `one_who_leaves_the_queue_loses_their_turn_and_gets_no_body_from_a_hello_that_was_on_its_way` |

The last two are in the client, so released clients keep them. A join that the log has decided before the cancellation reaches it has simply happened.

**Cost.** After a takeover the body goes on for 300 ms more. A newcomer at their fourth gate has no cover for two or three round trips.

## A forger's body

After a stolen key is dropped, bodies that it let in stand idle for 90 s. That stays. Nothing tells a forged ticket from an honest one of the same key, and an honest player has 90 s to come back to their body with a new one.
Until then the two are the same to the venue, so any rule that takes the forger's body sooner takes some honest player's too.
