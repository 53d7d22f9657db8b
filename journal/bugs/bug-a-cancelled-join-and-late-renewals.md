# A cancelled join went on to join, and renewals were late

**Who found it.** An independent test of the fixes to the SDKs, on real processes.

## A cancelled join

**How it showed.** A game began with an expired ticket, and its player left while that was renewed, and went in elsewhere. The first client then joined, replaced that session, and took the body out.

**Cause.** A leave waited for a body, and went on asking for one by every means: after a renewal, and also at the next gate. Only the queue, and a client that had reached no gate, were exceptions.

**Fix.** One who is leaving begins no new try to come in. A hello that has left is given its answer. In any other state the client only resumes, as from the queue, which makes no body and takes none.
If every connection that opened has only refused the ticket, there can be no body, and the leave ends at once.

**What failed.** To hang up and resume at once, also with a hello under way, is simpler. But every such leave would take 1.5 s more, and an existing test gives it one.

**Cost.** A leave between two tries takes about two seconds, and fails as `Unreachable` if no gate answers in 10.

**Tests.** `a_join_that_is_cancelled_never_asks_to_come_in_again`, and those that begin `a join that is cancelled` in TypeScript.

## A late answer to `Renew`

**How it showed.** A C game answered after 10.5 s, and its performer was off the stage for up to 19 s more.

**Cause.** Nobody listened between the end of the library's patience and the client's next question.

**Fix.** The library listens until there is an answer or the session is over, and asks again by itself: after 10 s, and then every 20.

**Test.** `a_game_that_once_answers_late_is_not_one_answer_behind_for_ever`, which now wants the late answer from the same call.

## The same ticket again

**How it showed.** A login service with a cache gave the old ticket back at the early renewal. The performer was cut off at `exp`.

**Cause.** Only a new ticket had its renewal planned.

**Fix.** Every reply plans the next, by what the ticket has left, until that is under a second.

**Cost.** Such a service gets three to seven more requests for each ticket.

**Tests.** `a_service_that_gives_the_same_ticket_back_is_asked_again_until_that_expires`, and its like in TypeScript.

## The wrong clock

**How it showed.** A cluster started with wall clocks 150 s out, which were then set right. If they had been behind, performers were cut off at each expiry. If ahead, clients renewed every second.

**Cause.** Gates end tickets by the date, and clients planned by the venue's clock, which keeps its first error.

**Fix.** A client also reckons by its own clock, and heeds the sooner end that is still to come. Its own clock alone would not do, as players' are often wrong.

**Cost.** A player whose clock is ahead renews sooner than is needed.

**Tests.** `one_wrong_clock_neither_puts_a_renewal_off_nor_calls_for_one_at_once`, and `a ticket is renewed in time, and not at once, …` in TypeScript.

**Left.** Both clocks may be wrong. To mend that too a gate would have to tell its date, which changes the players' protocol. That was not tried.
