# Each of a player's gates left a tick to the other

**Who found it.** An independent test: a full house on shared machines, with 32 gates.

**How it showed.** Single players were sent ticks after 0.8 to 1.4 s, though gates had heard of them at 340 to 430 ms.

**Cause.** **This is from reading, and the run was not traced.** Two things could each leave a tick unsent until the player asked for it.

- A gate that had heard of a tick after 400 ms left it to a partner that had undertaken it, with all earlier ones that were overdue. That kept the tick's finality in time if the partner then sent it. If not, nobody did.
- A partner's bucket filled for 50 ms after it took on ticks, however many. The rest then waited for a trickle of 150 bytes a second. That was new with [the twin](../a-twin-for-a-gate.md).

**Fix.** From 235 kbit up, a gate sends every tick that can still be in time. A partner is left a tick's room for each that it takes on, up to four.

**Tests.** `a_gate_that_hears_of_a_tick_too_late_does_not_leave_it_to_the_partner` and `a_partner_that_takes_on_several_ticks_at_once_is_left_room_for_each`.

**Cost.** If a gate hears of a tick after 400 ms and its partner has stalled, the tick now counts as late even when the partner would have woken in time. The player has it sooner.

**What is left.** A tick that is over 500 ms old, or a low budget's, is still left to a partner that has undertaken it.
