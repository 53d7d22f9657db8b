# Bug 76: a newcomer's gate fails before they have a partner (open)

**How it shows.** A far player whose gate dies within two or three round trips of their welcome gets final ticks up to 2.4 s late, and may lose some. `a_gates_death_costs_a_newcomer_no_final_tick` is expected to fail.

**Cause.** The partner is named with the welcome, and the body's ticks are owed from then.

**Not built.** The join would have to wait until the player has a connection to their partner. That takes a name before there is a seat, a word from the client, and a partner that waits for a session which the log does not know yet,
in the gate and in both clients. Every join would take two or three round trips longer. It does nothing for a player who resumes, whose body is already there. Holding back only the welcome would hide the late ticks from the check, and not mend them.
