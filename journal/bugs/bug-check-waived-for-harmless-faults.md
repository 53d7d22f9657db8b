# `check` waived deadlines for faults that break nothing

**Who found it.** An independent test of the core found the first case. Reading the check beside the promises found the others.

**How it showed.** With every clock 1 ms off, and syncs of 50 to 60 ms, `rehearse` said "PASS. 477 of 480 ticks late, 477 of them excused".

**Cause.** The check went by whom a fault named, and not by what it can do to them.

| Was | Test, in `check/tests/harmless.rs` |
|---|---|
| A skew of most control replicas, of any size, was a lost majority. But wall clocks only steer the venue's clock, and stop nothing | `wrong_clocks_on_every_machine_are_no_lost_majority` |
| A full disk of a part that has none, a skew of 0 or of a clock that does not count, and a throttled gate, which has no worker, each waived 2 s and exercised P7 | `a_fault_that_finds_nothing_to_break_excuses_nothing_and_exercises_nothing` |
| A gate on a machine with such a fault counted as failed. So another gate's death was the loss of two, which waives final state | `nor_does_it_make_two_failed_gates_of_one` |
| It was also left out of the time to the last gate, and taken to be deaf when intents were judged | `nor_leave_a_gate_out_of_the_figures`, for the first |

**Fix.** `Strike::harmed` gives the victims in which a fault has anything to break, and the check goes by those. No skew loses a majority.

**What stays.** The onset of a control replica's skew waives 2 s however small it is, as the promises name a wrong clock and no size. A least size was rejected: it would be one more threshold,
and a skew of an hour stops no more than one of a millisecond.

**Cost.** A scenario that passed by such a waiver now fails. The servers are unchanged.
