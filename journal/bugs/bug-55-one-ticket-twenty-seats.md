# Bug 55: one ticket holds 20 seats

**How it showed.** A spectator's ticket was served on every thread of every gate. A fan's had 7 or 8 seats, 10 or 20 s after its last hello.

**Cause.** Each thread kept one seat for a spectator, and neither the other threads nor the control group's count of seats heard of it.

**Fix.** A thread that seats a spectator tells its gate's other threads, and the seat of the highest attempt stays. Spectators now have sessions (bug 54), so they are named in the roll, and have six seats in all at most.

The fan's seats had other causes. Gates go on asking for hellos that are waiting, and each ration of one in 5 s was a further seat until its thread's next roll. And the count began afresh every 3 s, so some seats were never counted together.
Now each of the six places is held by its thread until its next roll is overdue, and a rationed player is given a seat only while a place is free.
That alone still left 9 seats in the story, so a gate now stops asking for a resume 2 s after its last hello.

**Tests.** `a_spectator_has_one_seat_among_all_of_a_gates_threads_and_it_is_that_of_their_highest_attempt`, `a_spectators_ticket_keeps_only_a_few_seats`, `a_resume_that_is_not_repeated_is_not_asked_for_again_and_again`, `one_ticket_keeps_only_a_few_seats_and_cannot_take_the_others_again`, and the players' story `many-seats`.

**Cost.** The roll is longer by the spectators.

**Review.** A review saw the tests of the roll and of the resume that is not repeated fail without their fixes, and read the rest. Nothing was found.
