# G5, R11 and R12: the view jumped, glided, and kept the last venue

**Who found them.** Independent tests, on real processes.

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| G5 | At a switch, bodies jumped by up to 5 m | The view has no clock but ticks, and took a new schedule's leap for time that had passed | Frames or scenes come at least every 100 ms. So a longer step between any two counts as one tick | `nobody_jumps_when_a_new_schedule_moves_the_tick_on` |
| R11 | Moved 15 m by a steward, one's own body glided for 5 s | Under 16 m, a move was a correction like any other | A scene that is further from the last than a body can go, with a rollback of nine ticks, is a move | `a_body_that_a_steward_moves_far_is_there_at_once` |
| R12 | In a younger world, a page's view drew the last one's bodies | Lower ticks counted as old | A new session forgets all bodies | `a_player_who_joins_a_younger_world_sees_nobody_of_the_last` |

For G5 the client could have told the view of a new schedule. But a page's view hears only updates, and its tick comes by another message. For R11 a faster fade would have made runners jump after an outage.

**Cost.** A view that is given no scenes, and is drawn under ten times a second, lets bodies lag.
