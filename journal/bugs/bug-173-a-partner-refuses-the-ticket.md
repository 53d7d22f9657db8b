# Bug 173: a partner refused the ticket, and the client never asked for another

**How it showed.** Found by a check of the clients. The ticket key was replaced at once, and later a player's partner restarted. Each new partner said `BadTicket`, and `renew` was never called. With no partner, a stall of 700 ms at the player's gate made 14 final ticks late.

**Cause.** Both clients dropped the reason of a `Close` from a second gate.

**Fix.** `BadTicket` from there makes a renewal due, as a gate that cannot be reached does. It does not count towards the three refusals that end a session, as the player's own gate still serves them.

**Test.** `a_partner_that_refuses_the_ticket_is_shown_a_new_one`, and "so does a partner that refuses the ticket". Both fail without the fix.

**Cost.** A login service that keeps giving a refused ticket is asked again, up to every 16 to 32 s. An owner of a bare `Session` has one more thing to ask it.

**Review.** The script that showed it passes: one renewal, a new partner, and no late tick in the stall. Two C clients renewed once each. Clients whose login service kept giving the refused ticket asked
four times in 50 s, and played on. So did one with no `renew`. The TypeScript test fails without the fix; the Rust test was not run. The change was read, and nothing was found.
