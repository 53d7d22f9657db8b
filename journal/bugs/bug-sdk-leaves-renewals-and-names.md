# A leave that joined, renewals that lagged, and names that were looked up once

**Who found them.** An independent test of the SDKs, on real clusters.

| What happened | Cause | Now | Test |
|---|---|---|---|
| Rust and C: a client that was told to leave before it had reached a gate went on to join, replaced the player's later session, and took their body out | A leave waited for a body, and C did not look for one until then | With no connection opened no hello has left, so it ends at once, as TypeScript does | `a_leave_before_any_gate_is_reached_ends_the_join` |
| C: after one answer to `Renew` that took over 10 s, every renewal used the answer before, so a demoted performer kept the stage | The game was asked twice, and its spare answer stayed in the queue | An answer that is waiting counts only if one is owed | `a_game_that_once_answers_late_…` |
| Rust and C never came back to gates that had moved under their names | The admission's names were looked up once | Each dial starts a look-up, which serves the next | `a_gate_whose_name_has_moved_…` |
| Nor did they dial one whose name had no address at the start | It was dropped from the list | It is kept, and each dial looks one such up | `a_gate_whose_name_had_no_address_at_first_is_dialled_once_it_has_one` |
| A leave from the queue succeeded though no gate had answered, and a body stayed | Giving up ended as a leave does | It fails as `Unreachable` | "a leave from the queue fails…" in `web/client/test`. Rust has none |
| A fan who was renewed as a spectator was told that the body had gone, but it stayed for 90 s | Only a performer's lesser ticket was told to the log | Any body's is | "a fan whose ticket is renewed as a spectator's…" in `web/test` |
| Rust and C said that the player had no body while a ticket was being renewed | The session does not know why it stays out | `CannotAct::Renewing` | `an_input_that_is_made_while_a_refused_ticket_is_renewed_is_told_so` |

**Cost.** A look-up for each dial of a named gate. `CannotAct` has a new variant.

**Left.** A C game cannot say that its request for a ticket has failed, so it is asked again only after 10 s, which is all that a join waits. It need not wait to be asked, and the manual now says to try again.
