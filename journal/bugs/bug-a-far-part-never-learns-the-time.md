# A far part never learnt the time

**Who found it.** It was noted as a limit during the work on outages. A review of the known issues counted it as a bug.

**How it showed.** A part that started over 500 ms of round trip from every control replica had no clock until the delay ended.

**Cause.** `Clock::hear` dropped every answer that took longer than `SLOWEST_ANSWER`.

**Fix.** A process that no quick answer has told the time takes slow ones, to questions that it asks from 5 s after its first answer. It takes the earliest time that they allow.
So its clock is never ahead, and the first quick answer puts it right at once. From then on slow answers are dropped as before.

**Not chosen.** To go by the wall clock where it lies in the answer's span, as with quick answers. That could be ahead by the question's whole way, and timekeepers yield to a later clock.
To take the first slow answer: a pause at the start would then set a clock seconds behind.

**Tests.** `a_process_learns_the_time_though_its_round_trips_take_600_ms` was expected to fail. New are `a_clock_that_is_set_from_afar_is_never_ahead_moves_no_other_and_is_right_once_it_is_near`
and `a_pause_at_the_start_does_not_make_a_process_settle_for_slow_answers`.

**Cost.** Such a part starts after about 6 s, and while it is far its clock is behind by the time that an answer takes to reach it.
