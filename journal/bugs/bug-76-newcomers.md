# Bug 76: a newcomer's gate failed before they had a partner (partly open)

**How it showed.** A far player whose gate died within two or three round trips of their welcome got final ticks up to 2.4 s late, lost some, and had in-window inputs refused.

**Cause.** The partner was named with the welcome, and the body's ticks were owed from then.

**Fix.** The partner comes first. A newcomer's client puts `Partnered` after its hello, which a gate used to ignore there. The gate names a partner, and holds the join until the client says that it is ready.
The partner keeps a seat for the session. Both ask the control group whether the session has begun, and seat it at once if so, in case a gate that failed had got the join through. A join on the partner's seat now makes it the
player's gate, as a resume does. A gate with more than its share sends newcomers on before they join, and not after. A client of e83258b does not ask, and is let in as before.

A new test found a relative. A gate that woke from a pause took its partners for lost, since they had not heard it, and told its players to drop them just as they were needed. It now judges none for 200 ms.

**Tests.** `a_gates_death_costs_a_newcomer_no_final_tick` and `a_gates_death_or_pause_at_any_moment_of_a_join_costs_no_final_tick` in the simulator, `a_join_is_held_until_the_partner_is_reached_but_not_for_long_and_only_if_the_client_asks` at the gate,
and `a_newcomer_waits_at_one_gate_while_they_reach_their_partner_or_joins_where_they_are_sent` in the client. The recorded conversations have such joins.

**Cost.** A welcome takes three to five round trips longer: 0.2 s nearby, and 1.8 to 3 s from 300 ms away, where up to 1.5 s of that went on reading the clock anyway. It takes 5 s longer if a firewall hides the partner.
Meanwhile the control leader is asked about each newcomer ten times a second, from memory. It says if it would turn them away, so that a rush at closed doors costs no second handshake.
The director sees later what its referrals of newcomers have done. The inner protocol has `awaited` and `unwelcome`. The players' protocol has no new message.

**What failed.** At first a newcomer who was banned meanwhile was still told of their partner, as was anyone at a gate without its ban lease. The simulator's stewards found that. Holding back only the welcome would have hidden the late ticks from the check, and not mended them.

**Open at first.** A player who has changed gate has a body already, so nothing can be held. If the new gate fails before they have reached its partner, ticks are late as they were: `a_gates_death_costs_a_player_who_has_just_come_to_it_no_final_tick` was expected to fail.
After a move the old gate could cover until then. That takes a third connection which lasts for seconds, in every client, and had not been built. Simply keeping the hushed gate would double every final tick for 1.5 s more at each drain, at the whole crowd's expense: it would have to become the new gate's partner. After a player's own line has dropped there is no gate that could.

**Review.** A review found two new faults, and both are fixed.

- A join was let go after its 5 s even if the client had long since vanished, so a body appeared for nobody. It now stays held unless a hello has come in the last 500 ms: `a_newcomer_who_vanishes_while_their_join_is_held_gets_no_body_unless_they_come_back`.
- The `Partnered` and `Watch` behind a hello were charged at a stranger's rate until tickets had been checked. On a shared connection most were dropped, so those players joined with no partner, and three hellos from each of 600 had the connection closed as a flood. A hello now pays for those two: `hundreds_who_share_a_connection_are_each_named_a_partner_before_they_join`.

A rehearsal on a starved computer let in only 30 of 3,000, and refused none. That was the bots: a thread that is behind its script dials no gate, and no partner. Such a run is void, and 3eedaac's stopped at 894 too.
Partners that are dead, hidden or draining, bans and closed doors were only read. Each gate holds a join for 5 s at most, but a newcomer who changes gate is held anew, and nothing bounds how often.

The simulator's seeds also showed newcomers who sat out the whole 5 s after an overload. Each call to a partner that they had hung up, on being turned away, had doubled their wait before the next. A newcomer now dials a
newly named partner at once (`a_newcomer_who_has_been_turned_away_many_times_dials_their_partner_at_once`).

**A move, and a change of partners.** What was still open above is now built. The client keeps its old connection until it has reached its new partner (`session::old_seat`).

- On the new gate's welcome it sends the old one `Cover`, a new message. The old gate then stops sending every tick, and is the new one's partner. The new gate bills it only while it has not just heard that it is quiet, so a drain takes nothing more from the whole crowd.
- A partner that has been replaced, as when it drains or the player is sent on, is kept in the same way.

The new deal of the simulator's seeds showed three more faults, which are mended too. A pong from the old gate passed for the new one's first word, and cut the patience with it short. A mover whose pong was lost waited another round trip for a partner that was already
sending them frames. And one who moved while a backlog was rushing in was sent 232 kbit of 200, as the new gate took the old one's last second to have been evenly spent.

**Tests.** `a_gates_death_costs_a_player_who_has_just_come_to_it_no_final_tick` passes, and so does `a_gates_death_or_pause_at_any_moment_of_a_move_or_a_change_of_partners_costs_no_final_tick`.

**Cost.** A third connection for two to four round trips, for which a draining gate waits. `Cover` is new in the players' protocol: an older gate closes that seat for it, as the player used to.
Whoever drives a `Session` has two more connection actions, and `receive_from_old_gate`.

**What is left.** A player who has fled a dead gate, or whose own line has dropped, has no third gate, and is uncovered for two or three round trips. That would take three connections all the time. `the_death_of_a_gate_that_players_have_just_fled_to_costs_them_no_final_tick` is expected to fail.
For clients of e83258b the expected failures are `nor_if_the_movers_client_is_of_e83258b` and `nor_if_a_newcomers_is`. The simulator makes such a client out of today's, by leaving out what that one did not send. No gate can help one that has hung up, or has yet to dial.

**A lost first welcome.** The partner's name was lost with it, and was told again only 333 ms later. A mover who had the second welcome meanwhile knew of no partner to wait for, and hung up on their old gate.
A gate now repeats the name with each welcome, until it is confirmed. That costs a few short messages in a move. `a_gates_death_costs_a_mover_whose_first_welcome_is_lost_no_final_tick` had 314 late ticks without it, and has none.
Under 200 kbit it does not, as that took a budget of 100 to 100.6 in a drain: `a_gates_death_costs_a_mover_on_a_low_budget_whose_first_welcome_is_lost_no_final_tick` is expected to fail.

**Review of the move.** On real processes, with TypeScript clients 135 ms away, a gate was drained and the one that its players came to was killed or paused within 0.5 s: 18 times, with four or eight gates, five times amid 260 moving bodies.
Of 56 such movers 54 were sent every final tick within 500 ms, and two by 521 ms, in a round that was slow for others too. None was skipped, and each of 22,000 inputs was accepted, and answered once. Movers with clients of e83258b and a00f0813 waited 0.9 to 2.1 s, as they did before.
Nobody had more than three connections. Budgets of 100 to 200 kbit held, but the crowd was too small to press the ceiling of 300. A gate of a00f0813 closes the old seat as `Malformed`, and the client plays on.
`Cover` did nothing for a stranger, a standby, a spectator, or another attempt or seat. A ban, a removal and a newer session each ended a seat that covered. `Cover` and `Hello` by turns had a ticket checked up to 100 times a second, where other hellos are held to 10:
70 tickets that did so took a gate from 11 to 31% of a core, and no honest input was refused. The Rust client was only read.
In five more rounds, amid 1,800 bodies with everything on three cores, the budgets held too. In one of them three players, of whom one had not just come to that gate, had a tick 600 to 750 ms old. That may have been the load, and was not traced.

**`Cover` and `Hello` by turns** are mended. A hello that makes a partner the player's own gate was not counted as a showing of the ticket, as only a counted hello could make a partner. `Cover` makes one for nothing.
Such a hello now draws on the same allowance, before the ticket is checked. Beyond it the seat is closed as `Flood`, like any other. It costs an honest player one of their 30 showings.
The tests are `cover_and_hello_by_turns_have_a_ticket_checked_no_more_often_than_other_hellos` at the gate, and the audit's players' story `cover`, which also holds the gate to the rest of what the protocol says of that message.
Both fail without the fix. With it the story passed its own two checks and all those of safety. That was a debug build on a very busy computer, where three ticks came up to 20 ms late and four inputs were refused: it has yet to be timed on a quiet one.

**Review of the lost welcome.** On real processes eight movers, 250 ms away, lost their first welcome. The partner's name then came with the next, where it had come about 200 ms after it. Half had clients of e83258b, and every input was accepted. Their new gate was not killed.

**Older clients.** Protocol 3 refuses clients of e83258b, so their two cases, and those expected failures, are gone.

**A lost welcome on a low budget** is mended. The repeated welcome found room, and the partner's name after it did not. A name may now overdraw the bucket, by its few dozen bytes. Holding the welcome until both fitted made it worse: 44 late ticks, against 33.
