# Bug 2: a call that had failed landed later, and undid a confirmed one

**How it showed.** A director's link stalled, and an unban got 503. A ban was confirmed through another director. The link came back, up to 53 s later, and the unban was logged.

**Cause.** A call did not say how old it was.

**Fix.** A director sends `Conditions` with each call, which the leader checks as it makes the entry.

- A deadline, which is a reading of that leader's own clock plus the time that the director will still wait, less 300 ms. It names the leader's term. So no two clocks are compared, and
  after a 503 the call is in the log already, ahead of all later calls, or it never will be. Under a new leader a director that is still waiting gets a new deadline.
- When it was made. A call that would undo one which was recorded over 150 ms after that is refused with 409, though its deadline has not passed.

A director or a console also drops a request whose caller has hung up, as when it wakes from a pause.

**Tests.** `a_call_that_its_director_has_given_up_is_never_logged`, `a_call_that_was_held_up_does_not_undo_one_that_was_confirmed_meanwhile` and
`an_actions_deadline_is_on_the_leaders_clock_and_ends_before_the_director_gives_up`. In the simulator, `a_call_that_was_held_up_never_undoes_a_confirmed_ban`.

**Cost.** The inner protocol is now 6. Nothing that is stored has changed. A call takes two commits in place of one. Of two contrary calls that both wait out an election, one may be refused.

**What was rejected.** A deadline by the venue's clock or by ticks: the first can be wrong or be set back, and the second stands still while the venue waits.

**Review.** A review found two more ways. The age of a call was judged by the ticks of later records, which stand still while the venue waits and mean nothing once the schedule
has begun again. So a logged call now says when it was made, and the state keeps that for 35 s (`a_call_that_was_held_up_undoes_nothing_while_the_venue_waits_nor_once_it_goes_on`).
And a console that woke from a pause opened the doors for 8 of 8 callers who had hung up, as only the relayed API looked for that. The HTTP server now looks before any route is asked
(`a_request_that_has_lain_here_until_its_caller_gave_up_is_not_carried_out`).

A second review paused a director, and then a console, while a call lay unread in its socket with the caller waiting. Each time it undid a ban, or closed doors, that were confirmed a second later:
a call's age counted from when a director read it. It now counts from the kernel's stamp on its first byte, and `operate` and the console say in `Waited-Ms` how long they have had it. A director whose clock was
ahead lost that age, so it is now bounded by the leader's clock on both sides. The test is `a_request_is_as_old_as_its_first_byte_or_as_whoever_passes_it_on_says`, and the story `held-up-on-the-way`.
It costs four system calls a request, and a needless 409 for a first call on a TLS connection that was opened before a contrary call was made.

A third review found that a director refused a copy of a call that was over 25 s old without asking the log, though another copy had been confirmed under that key. The leader now judges the age, after it has looked for the first answer
(`a_call_that_is_too_old_is_not_logged_but_gets_its_first_answer_if_it_has_been`).

Nothing can date a call before any of its bytes have come, unless its caller says. Its caller is then still waiting, so the two calls overlap, and either order is one that could have happened.
