# Bug 86: final ticks on a line that turns bad (open)

**How it shows.** In `far-side.toml`, while lines are 400 ms longer and lose three packets in ten, 37 ticks were late at a player, 153 were skipped, and a grid took 8.4 s.

**What is known.** In the simulator, with the same lines, about one show in six has ticks up to 3.5 s late, and none that are never sent: `far_players_on_a_line_that_turns_bad_are_sent_every_final_tick` is expected to fail.
Four shows with quicker handshakes, which counted ticks as they left a gate, had none. So a player probably gives up on a sound gate, and is slow to reach the next. That has not been traced, and neither has the grid.
A new run of the scenario was void, as the computer was busy.
