# Samples that went nowhere, and bodies that outlived their client

**Found by** an independent test of [streams](../bytes-from-a-body.md) and the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A fan who had been given a performer's ticket could call `stream`, and nothing arrived | The client judged by its latest ticket. A body has one role for life | The session notes the role at its welcome, and corrects that by its own body's flag in each frame, as the ticket may have changed after the hello left. `stream` is refused | `a_session_with_a_performers_ticket_and_a_fans_body_is_refused` |
| After one sample that was stamped up to a second ahead, none came for that second | A stream's ticks must rise | The performer's gate stamps a sample from the future with the next tick. One that is over a second ahead is dropped as before, and shuts out nothing | `a_sample_that_is_stamped_far_ahead_shuts_out_none_that_follow_it` |
| After `close()`, TypeScript's `view()` and `crowd` gave the last bodies | Only `left` and `ended` cleared the view | Every ending clears both | "a client that has been closed has no bodies in its view" |
| Rust's did too, after an ending that was not the venue's, such as a refused ticket | The same | The same | `a_client_whose_ticket_is_refused_has_no_bodies_left_in_its_view` |
| C's and C#'s frame kept its bodies and samples after any ending | The thread that draws had stopped | A frame has none once that has | `a_frame_has_no_bodies_once_the_session_has_ended` |

**Rejected.** Letting a lower tick replace a higher one at the gate: every listener's client drops falling ticks too, and rising ticks are what bounds a sender to 30 a second.
Dropping all that is over a tick ahead: a performer whose clock is a little fast would never be seen.
