# Bugs R4 and H2: two tabs of one player fought for one place at a gate

**Who found them.** Two independent tests: of what users report of such systems, and of a record of requests under faults.

**How they showed.** Two tabs that joined at once, at a venue with two gates, kept each other out for 20 s and more. And a second tab in an outage had
either tab ended for good as `Flood`, with its inputs unanswered.

**Cause.** A gate kept one waiting hello for a *player*, in two tables. Among those that are being asked of the log, each tab's call for a partner displaced the
other's join. Among those that wait for the gate's lease, each made the gate forget the other, whose repeat was then a new showing of the ticket: 20 a second, against 10.

**Fix.** Both tables keep as many for a player as the player may have connections, which is four. The log already decided between sessions that came through different gates.
Two things follow:

- A tab that has died used to be displaced by the next. Now it is not asked about again until it has said hello since the other came, so it cannot take the body.
- A connection that shows a ticket for the first time is not to blame if others have shown it too often. It is closed as `Displaced`, so its client tries again.

**Tests.** In the gate's `tests::sessions`: `one_tabs_join_and_anothers_call_for_a_partner_wait_side_by_side`, `two_tabs_wait_out_an_outage_and_neither_is_taken_for_a_flood` and
`a_tab_is_not_ended_for_good_because_others_have_shown_its_ticket_too_often` fail without the fix. `the_join_of_a_tab_that_has_died_does_not_take_the_body_from_the_next` holds what was right before.

**Cost.** A ticket is good for four waiting hellos on a gate's thread, where it was for one or two.
