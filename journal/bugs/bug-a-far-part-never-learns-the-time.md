# A far part never learns the time (open)

**Who found it.** It was noted as a limit during the work on outages. A review of the known issues counted it as a bug.

**How it shows.** A part that starts over 500 ms of round trip from every control replica has no clock until the delay ends.

**Cause.** `Clock::hear` drops every answer that took longer than `SLOWEST_ANSWER`.

**No fix has been tried.** A clock that is set by such an answer could be behind by the whole round trip, and parts judge windows and deadlines by it.

**Test.** `a_process_learns_the_time_though_its_round_trips_take_600_ms` is expected to fail.
