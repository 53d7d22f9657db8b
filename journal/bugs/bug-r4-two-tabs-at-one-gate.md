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

## Over four tabs, which is open

A ticket must pay for a bounded number of connections (P11), so whatever the bound, one tab more displaces another. To raise it only moves the bug. We measured what it costs, with TypeScript clients that join `demo` at once, three times each, on a busy computer:

| Tabs | Until one is in and the rest are told | The rest are told |
|---|---|---|
| 4 | 0.4 to 0.6 s | `Replaced` |
| 5 | 3.0 to 3.1 s | `Replaced` |
| 8 | 1.2 to 6.9 s | `Replaced` |
| 16 | 2.5 to 3.2 s | `Replaced`, but 1 to 8 of them `Flood` |

Exactly one was in every time. `five_tabs_that_join_at_once_wait_side_by_side_as_four_do` is expected to fail.

A second measurement, three times each, noted every welcome. Of five tabs the first was in after 0.3 s, and of 8 or 16 after 0.3 to 1.9 s. What takes seconds is that the displaced come back, and each takes the body in turn. No fix was found:

| For a fifth connection | Why not |
|---|---|
| Keep all five, as the test asks | Four to a ticket is a documented bound, and a sixth would meet the same |
| End the oldest for good, as `Replaced` | Each gate sees the tabs in its own order, as joins or as calls to a partner. With eight, two gates can end all of them. And the four that stay may be tabs that have died. Only the log can order them |
| Close the newest | It comes back and takes the body just the same, and four dead connections would keep a live player out |

## Who is told `Flood`

**Cause,** by reading. It went to a tab that showed its ticket a second time on one connection, after the others had used up the showings.

**Fix.** Showings are counted for each connection too, and only one that has made too many by itself is told `Flood`. The player's allowance still decides who is closed, so a flood buys no more checks than before.

**Test.** `a_connection_is_blamed_only_for_its_own_showings`. The table above was not measured again.
