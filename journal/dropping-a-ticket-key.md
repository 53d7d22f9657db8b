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
