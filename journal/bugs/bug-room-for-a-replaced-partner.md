# A gate left no room for a partner that it had replaced

**Who found it.** An independent test: the simulator's, of [bug 148](bug-148-two-sound-gates-on-a-thin-line.md).

**How it showed.** While gates could not hear each other, a player was sent up to 127 kbit of 100, in 5 shows of 24. At a full house some were sent 302 to 350 of 300, which nobody has traced.

**Cause.** We traced the worst second of two shows.

1. A gate replaced a partner that it had not heard for a while, and took it to be dead unless the client said otherwise. A client says nothing of a partner that it keeps only while it dials the next. If that partner's first frame was still on its way, both gates then sent at once for a second, and the own gate at its whole rate.
2. In the other, a gate sent at its whole rate, probably as it had no partner to name, and the `Ready`s of the client's standby came on top.

Reading showed a third. A partner's bucket always counts as short, so it could overdraw even the full budget by 700 bytes, or 5.6 kbit.

**Fix.** A client tells its gate as soon as a replaced partner sends it a frame. From 235 kbit up the gate does not wait for that word, and leaves room until the next partner is ready. No gate overdraws such a budget.

**Tests.** `a_gate_is_told_at_once_that_the_partner_which_it_has_replaced_is_sending`, `a_gate_leaves_room_for_a_silent_partner_until_the_player_has_reached_the_next` and `no_gate_overdraws_the_full_budget_for_a_tick_at_its_last_call`.

**Cost.** After a partner's death, the own gate of a player on the full budget has 197 kbit/s until they have reached another, about a second longer than before.

**What is left.** Of 36 shows, two still pass 100 kbit, with 109.2 and 100.5. The client's word takes time, the second cause stands, and so does the overdraft under 235 kbit. Without that overdraft three of the simulator's tests at 100 kbit failed, and we did not look into why.
Released clients do not give the word. Whether any of this was the cause at a full house is not known.
