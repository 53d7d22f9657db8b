# Bug 129: a partner became a player's gate whatever their ticket

**How it showed.** Found by a check of the promises. A player who was seated at a partner resumed there with a ticket that had expired, one of a dropped key, or the word "garbage", and was welcomed (W17, S7).

**Cause.** A partner knows the session already, and looked at nothing else.

**Fix.** It checks the ticket there and then, in no queue. A hello that fails goes the way of any other, and is refused with its reason. So do those beyond 256 at once and six a millisecond, so that a rush cannot hold up inputs: they are welcomed once the log has been asked.

**Test.** `a_partner_becomes_the_players_gate_only_for_a_ticket_that_is_still_good`.

**Cost.** 50 microseconds for each change of gate. A client that has let its ticket expire loses its seat when its gate fails, as it would with no partner.

**A partner with no lease** judges by the keys that it has, and holds the welcome back. At first it did not check again if they turned out to have changed, and so welcomed a dropped key.
It now keeps the ticket until it has a lease, and checks it against any new keys: `a_partner_that_missed_a_rotation_welcomes_nobody_on_the_old_key`.

**Review.** The script that found it now gets `BadTicket` for an expired ticket and for one of a dropped key, three times each. 600 players with good tickets made one thread their gate at once: all were welcomed within 0.1 s, with their own bodies. No test was eased.

**Review of the partner with no lease.** That change was only read, and nothing was found. With it, the first script still gets `BadTicket` all six times.
