# Bug 194: far players on lossy lines lost too many inputs while their gate failed (partly open)

**How it showed.** Found by a check of the rehearsals. In `touring.toml`, 99.79% of the in-window inputs from 250 to 300 ms away were accepted, against 99.9, and 99.86% on a00f081. That is eleven inputs, and each was answered. The worst seconds were those in which a gate was paused or killed. The cores were 85% idle.

**Cause.** From so far an input has no time to be sent again once it is overdue, so it goes once to the gate and once to its partner. While either is failing, one lost packet loses the input. A client sent two of each only for 10 s after a late answer, which a player who seldom acts seldom has.
The simulator showed this, with a list of when each refused input had reached each gate.

**Fix.** In both clients, a player whose round trip is over 450 ms also does so for 10 s after any final tick was lacking. Thirty frames a second show a lossy line at once.
Not so on a lower budget: repeats draw repeated answers, and in one drain a budget of 100 kbit was passed by 1% with them.

**Test.** `a_gate_that_stops_costs_far_players_on_lossy_lines_under_half_of_what_the_guard_allows`. Before the fix those shows had 17 such refusals in 17,000 inputs.

**Cost.** Such a player sends up to four packets for an input, not two, for nearly all of the time if their line loses 2%, and for three quarters of it at 0.5%. What that costs gates at a full house has not been measured.

**What failed.** A second copy for the partner alone left a third to a half of the refusals: those of players whose partner had stopped, and whose one packet to their own gate was lost.

**Still open.** A player within a few milliseconds of 250 on a line with 40 ms of jitter cannot prove that they are far, and so may not stamp ahead. An input that they make late in a tick then has an even chance at each gate, and is lost if only the one that stands still has it in time.
From 250 to 260 ms away that was 1% of a short show's inputs: `a_gate_that_stops_costs_no_more_inputs_than_the_guard_allows_just_beyond_250_ms_with_40_of_jitter` is expected to fail. Sending the partner two at once took 55 such refusals to 44, among players from 250 to 300 ms away, as it is the partner that has stopped half of the time.
Stamping ahead on less proof would break the guard for nearer players. `touring.toml` has such lines, and was an expected failure in `audit/quick.txt` until it stopped missing that guard in CI. The simulator's two expected failures show what is left on every run.

**Review.** On real processes, gates were paused nine times among players 280 ms away who lost one packet in fifty. Of about 2,370 inputs each, the clients of f0d449a0 had three late and the new ones one, which is too few to tell them apart. Every input was answered. Players with a lower budget get none of this fix. The Rust client was only read.

**Still open on a lower budget,** which is any under 300 kbit/s. Of about 23,500 in-window inputs in eight of the first test's shows, these were refused, where the guard allows 23:

| Packets lost | 300 kbit | 200 | 150 | 100 |
|---|---|---|---|---|
| 2% | | 26 | 18 | 14 |
| 5% | 10 | 28 | | 18 |

`a_gate_that_stops_costs_far_players_on_a_lower_budget_no_more_inputs_than_the_guard_allows` is expected to fail. Repeats for budgets from 200 up have not been tried by themselves.

**Since players [prove sooner that they are far](../inputs-at-a-stalled-gate.md),** `touring.toml` passed in one run, with 99.98% in its worst band. Just beyond 250 ms with 40 ms of jitter it is still about 1%.
