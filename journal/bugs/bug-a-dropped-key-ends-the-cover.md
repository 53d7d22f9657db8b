# After a key was dropped, a change of gate ended the partner's cover

**Who found it.** An independent record of clients.

**How it showed.** A ticket key was dropped, and later a gate failed. Its players' final ticks were 1.7 s old, against 500 ms. We saw 1.5 s on `demo`, with a login service that takes a second, and each lost 11 inputs of 50.

**Cause.** The hello that makes a partner the player's gate showed the old ticket, which [must be refused](bug-129-a-partner-checks-no-ticket.md). But the refusal closed the connection,
which was the only one that still served them. The client then had to renew, dial, and wait for the log.

**Fix.** A client that can renew says so in that hello (purpose 5). For a bad ticket the partner answers `Renew`, and changes nothing. The client asks its login service at once, and repeats the hello with the new ticket.
If it has none after 3 s it shows the old one plainly, and is refused as before. A dropped key gains nothing: its holder keeps only the seat that they would have kept by saying nothing.

| Not chosen | Why |
|---|---|
| Welcome the old ticket | Bug 129: a forger could go from gate to gate |
| Have everyone renew when a key is dropped | A request from every player within seconds, also in an orderly rotation, where none is needed. A gate does not know which ticket a client has by now |
| Renew whenever a gate goes quiet | A reset or a drain gives no such warning, and every stall would reach the login service |
| Answer `Renew` to every client | One that cannot renew would learn its fate later, and not why |

**Tests.** `a_partner_goes_on_covering_one_who_has_to_renew_their_ticket_…` in the gate, `a_player_whose_partner_wants_a_new_ticket_…` in the client,
and "a change of gate keeps the partner's seat…" in `web/client/test/partners.test.ts`. The run on `demo` now loses no input, and its oldest final tick is 368 ms.

**Cost.** A purpose and a message more in protocol 3, which is in no release.

**Left.** Provisional state pauses until the new ticket is shown. A hello beyond a thread's allowance of checks (256 at once, and six a millisecond) gives up its seat before its ticket is read, as it always has.
That breaks P4, and so does a login service that takes over 3 s: `final_ticks_go_on_through_a_partner_though_the_login_service_takes_over_three_seconds`, in the client, is expected to fail.
