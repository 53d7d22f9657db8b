# Bugs record-1 and record-2: a player whose ticket was renewed in the queue was passed over, or shown out

**Who found it.** An independent test of the core.

**How it showed.** A player who had been called got a new ticket, and reconnected in the same session. If it had another priority, no hello of theirs was answered again, and they never got in.
If it was a fan's in place of a performer's, they were `ShownOut` when their turn came.

**Cause.** The leader holds a checked `Joiner` for each who is called, and a new ticket replaced only its text. So the body got the first ticket's role, name, look, area and reward.
And a hello is not answered while its gate's priority differs from the place's, as the ticket is about to settle that, which it never did.

Reading found two more, with no reconnection. A gate passes a renewed ticket on, but keeps the priority and role that it checked. If the leader held no `Joiner`, it read the new ticket:
another priority then gave the same silence, and a fan's renewal as a performer gave a body that the gate showed out.

**Fix.**

- A `Joiner` takes everything but its turn from the ticket of the latest hello. That goes by when the hello reached its gate, as the last gate may go on repeating the old one.
- A place changes priority only if the ticket and its gate agree, which means that the player connected with it. If they differ, hellos are answered by the place as it is.
- A renewal makes no performer of a fan whose `Joiner` is held, and a gate passes on no renewal for another role. To take the role too was the first plan, but a partner or the last gate may still have the fan's ticket, and would show the performer out.

**Tests.** `crates/log/src/tests/renewals.rs`, and `a_waiters_renewal_for_another_role_is_not_shown_to_the_log`.

**Cost.** After a change of priority the leader keeps the `Joiner` for 10 s, also far back in the queue.
