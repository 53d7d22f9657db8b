# Bug 86: final ticks on a line that turns bad (partly open)

**How it showed.** In `far-side.toml`, while lines are 400 ms longer and lose three packets in ten, 37 ticks were late at a player, 153 were skipped, and a grid took 8.4 s. In the simulator one show in six had ticks up to 8.9 s late.

**Cause.** Players left a sound gate, mostly because their answers were lost. If a few frames in a row were lost too, they took it for silent and hung up on it, in place of moving in good order. Nobody then sent them anything for the 0.7 s
that their hello took, or longer if it was lost. A newcomer did the same if their partner's welcome came before their gate's. And one who moved just as the line became short again hung up on frames that were still on their way.

**Fix,** in both clients.

- While 5 of the last 32 final ticks have not come, answers get up to 1.5 s longer. No other gate would cure the line.
- A gate that has been heard in the last 550 ms, where it was 200, is kept until the next has taken over.
- A partner that has not stepped in is a witness that the gate is sound. A silent gate then gets 200 ms more, and a newcomer waits for their gate's welcome as long as they would with no other.

**Test.** `far_players_on_a_line_that_turns_bad_are_sent_every_final_tick`, with its hundred seeds.

**Cost.** A gate that only its own player cannot hear is left 200 ms later. One that cannot reach the log is left up to 1.5 s later by a player whose line is losing many packets, and their partner takes copies of their inputs meanwhile.

**Not seen.** The simulator's grid is small, and never took over 1.3 s on such lines.

**Review.** Read only. The grid's gap ran from 20.6 to 29 s. A gate dies at 22 s, and a tenth of the players are stalled until 28 s. A stalled bot does not change gate, but goes on timing grids at its socket for as long as frames come, and a partner's frames hold no grid.
That fits both ends, but no run has confirmed it.

**The grid.** A partner now adds the grid to its frames once the player's gate has been silent for 500 ms, for as long as that lasts: `a_partner_sends_the_coarse_grid_for_as_long_as_the_players_gate_is_silent`.
That costs 5 kbit/s, which a gate bills whenever it bills a partner. Under 200 kbit there is no room for it, and the grid waits for the change of gate.

**Review, and what is still open.** The rehearsal was void on a starved computer, and was then played once on ten quiet cores, on b875fcfd. The grid is mended: the worst gap was 1.2 s. **The late ticks were not.**
From 28.7 s, just after the lines turn bad and the stalled players wake, 39 ticks reached a player up to 4.6 s late. 83 were skipped in all, each by at most three players. On 3eedaac it was 40 and 63.
Acknowledgements took 78 ms at p99, against 50, for the same seconds, and 99.895% of the inputs from 300 ms and more were accepted, against 99.9. No answer was wrong. 

**The late ticks, traced.** With 200 players, of whom more stall, every late or skipped tick belonged to a player who had been stalled while their gate died and started again. Their partner covered until 2 s after the
restart, "by when they have moved". But they woke only then, and on a line 700 ms long took 1.3 s more to reach the partner. The 33 to 40 ticks in between came only by `Missed`, on a line that was using up that allowance.

**Fix.** A partner knows which life of the gate each player came with. If that life has ended, or the gate is gone, it sends that player every final tick until it has heard them in five different seconds (`egress::cover::Orphanhood`).
And a gate no longer sends a tick again for a question that has crossed the last copy on the way. It can tell, as the question names the newest tick that the player had. A player whose line has just grown longer asks too soon, and paid for each copy.

The simulator's test then showed a second cause. A player whose answer was lost just before their program stalled woke to an input that was seconds overdue, and hung up on a sound gate. In both clients the gate's time now runs from the waking, after a stall of 2 s or more.

**Tests.** `far_players_whose_gate_died_and_started_again_while_they_were_stalled_are_sent_every_final_tick` in the simulator, and `a_tick_is_not_sent_a_third_time_for_a_question_that_has_crossed_it_on_the_way`.

**Cost.** A stalled player is sent final ticks until their seat is closed, for up to 30 s. One who has come back to the restarted gate keeps their former partner for about 5 s more.

**On real processes.** `far-side.toml` was cut to 120 to 200 players on four gates, with four times the share that stalls and three times the share whose lines turn bad. Before the fix 40 ticks were up to 3.8 s late and 177 were skipped, and after it none was either.
The computer was busy, so both runs were void, and the whole scenario could not be judged at all.

**Still open.** Acknowledgements miss their guard in the seconds of the bad line, and those of 35 s took 7.5 s at p99. So do the whole crowd's guards in the smaller scenario, before and after. The slow answers are probably to the stalled players' backlog of 240 inputs, whose repeats count against their rate. That has not been traced.
The rehearsal is an expected failure in `audit/quick.txt`, for the acknowledgements.

**Review of the orphans.** On real processes a gate was killed, and started again, while the program of nine near players stood still for 8 s. With the gates of a00f0813 each of six orphans lacked 26 to 29 final ticks 6 s after waking. With the fix none of six lacked any, or had to ask.
If what has come meanwhile reaches the client only 135 ms after it wakes, the fix did not help: four players still lacked 40 to 46 after a stall of 6 s. A client excuses its own pause for 100 ms, so it has probably hung up by then. That delay was made in the stalled program itself, and was not tried on a line. `far-side.toml` was not run.

**The slow answers.** With 200 players they grew by a second in each second from 28 s, to 7.4 s. A stalled player's line lets go of 240 copies at once. Their partner paid for each from the player's allowance, and then kept only the last 32 answers,
as the player's own gate usually answers. For one whose gate had died, the rest had to be asked for again, at what was left of 60 a second.

**Fix.** A partner's frames carry every answer while the player's gate has been silent for 500 ms, or has forgotten them. Under 200 kbit they do not, as there is no room if that gate is sending after all.

**Test.** `a_partner_answers_the_whole_backlog_of_a_player_whose_gate_is_silent_and_of_no_other`. Without the fix it answered 32 of 240.

**Cost.** Up to 1.5 kB from the partner, once, which the player's own gate does not bill if it is only cut off from that partner.

**On real processes,** with a build for tests, and the rest of the computer full:

| `far-side.toml` | Acknowledgement, p99 and p99.9 | Final ticks | Least accepted in a band |
|---|---|---|---|
| 200 players, before, as a release | 338 ms, 4.9 s | None late | 99.88%, from 250 to 300 ms |
| 200 players, after | 55 ms, 1.2 s | None late | 99.85%, the same |
| Whole, after: void | 156 ms, 1.2 s | None skipped. 94 late, at least 54 of them while gates were overloaded as the crowd came in | 99.92% |
| Whole, again: void | 129 ms, 1.2 s | None skipped. 17 late, by up to 127 ms, all before the lines turn bad | 99.85%, from 300 ms |

The whole crowd's guards held in all four.

**Still open.** Answers of 28 to 30 s still take up to 2 s, and single ones 12 s. That has not been traced. Most of the small copy's refusals are from the two seconds after the gate's death, as in bug 194, and the last run's from the bad line.
`audit/quick.txt` has an expected failure for the acknowledgements, and one for the inputs, which showed in one of these two runs.

**Review of the slow answers.** The test fails without the fix. On real processes 15 clients, of three ages and up to 290 ms away, lost one packet in fifty and met a pause, a death and a stall of 6.5 s. Each of about 4,600 inputs was answered, and no two gates gave different answers. How long the answers took was not measured.
