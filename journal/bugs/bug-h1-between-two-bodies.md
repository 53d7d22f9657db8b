# Bugs H1, N6, N1 and Q3: a player who changed role was not treated as one who is inside

**Who found them.** Independent tests of the record (H1), of the core (N1, N6) and of suspected losses (Q3, also U5).

**How they showed.** A removal or a ban between the old body and the new was confirmed, and the player came in through closed doors, or kept a place while banned. With more inside than the capacity, a change of role lost the old body and got no new one.
A performer who resumed with a fan's ticket kept the stage.

**Cause.** The old body must be closed by its shard before it goes, so a change takes two entries. Between them the log knew only of a held place ([bug 121](bug-121-a-change-of-role.md)), and calls looked only for a body that stays. A held place still had to pass the capacity. A resume never compared roles.

**Fix.** The log names the session for which a place is held, and that player is inside:

| | |
|---|---|
| A removal or a ban | Ends that session, as `Removed` or `Banned`, and frees the place |
| A move, or a search by id | Waits for the new body, for at most 2 s. Lists show the old one until it has gone |
| The capacity | Does not count against a held place |

A gate that is shown a lesser ticket for a performer's session does not seat it, and has the log end it as `ShownOut`. The place is held, so the player can join as a fan behind closed doors.
The log ends it, and not the gate, so that the body leaves the stage and open inputs get their answers. Entries of earlier formats do what they did.

| Not chosen | Why |
|---|---|
| Swap the bodies in one entry | The old one may have inputs that are accepted for later ticks |
| Have removals wait for the new body too | A ban has one second, and the client may have gone |
| End a fan's session that is renewed as a performer's | It gives nobody more than their ticket allows, and was documented to go on |

**Tests.** In the log: `a_player_who_is_removed_or_banned_between_two_bodies_is_told_so_and_keeps_no_place`, `a_player_who_is_moved_between_two_bodies_is_moved_with_the_new_one`,
`a_change_of_role_gives_a_new_body_though_more_are_inside_than_the_venue_now_holds` and `a_performer_who_is_demoted_leaves_the_stage_…`. In the gate: `a_performers_session_goes_on_only_with_a_performers_ticket`.

**Cost.** A field in the control group's entries and state, and one in `AskEndings`. A performer's ticket is checked twice when they change to their partner.

**A performer who stays connected.** A ticket is judged only when it is shown, so they kept the stage until they reconnected. Both sessions now read the role of a renewed ticket, and reconnect at once if the session cannot go on with it.
That needs no new message, and the gate's rule above does the rest.
The tests are `a_renewed_ticket_is_shown_at_once_if_the_session_cannot_go_on_with_it`, and one on real processes in `web/test/clients.test.ts`.

## A client that withholds the new ticket

**How it showed.** The fix above left it: such a performer kept the stage for as long as their connection lasted. The venue cannot tell them from one who was given no new ticket.

**Fix.** A performer's seat lasts only as long as the latest performer's ticket that it has shown. Each gate sees to its own seats, a partner's too, once a second, and closes them as `BadTicket`.
The session stands, so a performer whose renewal is only late resumes with the same body, and a fan's ticket ends it as above. Clients show a renewal in a `StandBy` on the seats that they have, which a gate used to ignore.

We had rejected this, as d39c311a says that `exp` is not checked between gates. But it also says to let a ticket outlast the show or to renew it, and programs that do either see no change.

| Not chosen | Why |
|---|---|
| Reconnect to show each renewal | The band would lose inputs and frames at each |
| A reply to the `StandBy` | Eight repeats in the first 32 s need no state at the gate. If all are lost, the client reconnects at `exp` |
| The same rule for fans | An outage of the login service would empty the venue, against P9's "players who are in stay in" |
| End the session in the log at `exp` | One gate that missed the renewal would cost the performer their body |

**Cost.** A performer whose ticket is not renewed in time is cut off, where they used to play on until their next reconnection. So is one whose ticket seems expired because most control replicas' wall clocks are ahead. A seat is 24 bytes larger.

**Tests.** `a_performers_seat_ends_with_the_last_performers_ticket_that_it_has_shown` in the gate, `a_performers_renewed_ticket_is_shown_to_both_gates_…` in the client, and "a performer who shows no new ticket…" in `web/test/clients.test.ts`.

**Left.** The idle body stands for 90 s, as any does whose player has gone. A fan who withholds a spectator's ticket keeps their body. A list of all players lacks one for the tick between two bodies.
