# Dropping a ticket key

**The problem.** A ticket was checked only when a connection began. So after an operator had dropped a stolen key, everyone who had come in on a forged ticket stayed for as long as their line held.
The manual said to remove them one by one, but nothing told them from honest fans.

| Option | Why, or why not |
|---|---|
| Keep every seat's ticket, and check them all again | Up to 900 bytes a seat, and 50 µs each: a quarter of a second for a thread with 5,000 seats, in which inputs wait |
| The log keeps each session's signer, and ends those sessions | Bodies would go at once. But honest fans hold tickets of the stolen key too, and would lose their spot, or their place in a full venue |
| Ask clients to renew, and close the rest after a grace | The thief has the grace too |
| **Each seat remembers which key signed its last ticket** | Chosen. A change of keys is one pass over the seats, with no signature. The session stands in the log, so an honest client renews and resumes it |

Gates already learn of keys under the lease that covers bans, so the call's answer means that no gate serves a dropped key.

A planned rotation must not put out a full house at its last step. So a seat takes each new ticket that it is shown, as only a performer's did before, and our clients show each one.
One record on the seat, `Pass`, replaced two special cases: the performer's expiry, and a table of those who had changed gate while it had no lease.

**What is left.** A forger's body stays for 90 s, idle. Forged places far back in the queue are passed over only once they are overdue.

**Tests.** `a_dropped_key_ends_every_seat_whose_last_ticket_it_has_signed_and_no_other`, and `ticket_keys_are_rotated_while_players_play_and_a_dropped_key_ends_its_sessions` on real processes.
Those in the queue were already checked again, which `a_dropped_key_ends_the_wait_of_one_who_is_in_the_queue` now holds.

## The details, as built

The manual gives only what a user needs of this. These are the full rules, with their corner cases.

**Renewing** ([the manual](../docs/tickets.md))

A ticket is shown again at every reconnection. Either let it outlast the show, or give the client a `renew` function (`Client::join_renewing` in Rust).

- The client calls it a minute or two before the ticket expires, when a gate refuses the ticket, and when a gate cannot be reached.
- It reckons the expiry by the venue's clock and by the player's, and heeds the sooner that is still to come. So one of them may be wrong.
- If `renew` gives the same ticket back, as a cache may, it is called again, ever more often, until that ticket expires. Once it has been refused, `renew` is called ever less often, and at least every 16 s or so.
- When a gate dies, expect a request from each of its players. Retries back off to one every 16 to 32 s.
- The C library cannot see that a game's request has failed, and asks again only after 10 s, and then every 20. So repeat a failed request yourself: an answer is used at once, however late.
- The session ends if three new tickets in a row are refused, or if one that was refused is not replaced within five minutes. A join or a leave waits 10 s for that.
- A renewal gives no new role: join again for that. One that takes away `performer`, or is to or from `spectator`, ends the session as `ShownOut`: the client reconnects at once to show it.
  Their body then leaves, and their place is held for 30 s, so they can join again also in a venue that is full or closed.
- The client shows each new ticket to its gates, and goes on with no break.
- A performer plays only while their ticket is good. One who shows no new one is closed as `BadTicket` at `exp`, and its body stays for 90 s, idle.
  So a short ticket bounds how long a tampered client keeps the stage, and a long one lets the band play through an outage of your service.
- To take the stage from a performer at once, remove them. Their old ticket is good until it expires.
