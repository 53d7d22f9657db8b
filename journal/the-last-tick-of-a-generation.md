# The last tick of a generation

**The problem.** A switch halted the log in mid-show. The ticks that were still open then, about nine, had accepted inputs, so the command stepped them itself and history has them. Nobody announced them, and no player was sent them.
See [the bug](bugs/bug-the-last-ticks-before-a-switch.md).

## Options

Only the last was built. The others were weighed by reading.

| Option | Why not |
|---|---|
| The new generation sends the old one's last ticks | Its gates would need those ticks' scenes, lots and schedule, which may be of other rules. Frames are deltas against what a player has confirmed at a gate that has gone |
| The new generation steps them as its own first ticks | Ticks that may have been final would be stepped by new rules. That was [bug 11](bugs/bug-11-final-ticks-under-new-rules.md) |
| Log an entry that names the last tick | A stored format, and a second entry to undo it when the switch goes back. A command that dies between the two leaves the show stopped |
| Refuse inputs for a moment, and halt as before | The ticks with inputs are sent. But nine more are sealed, and are still in history and never sent |
| Halt, and end history at whatever tick the directors then announce | A paused lane may wake and make one more tick final, which history would lack |
| **Name the last tick to the control replicas, which seal its horizon empty, and no more** | Chosen |

## What was built

A director announces tick T only once the events of T + 3 are sealed. So the last three sealed ticks are never final, which is why every halt left some unsent. It is also a proof: if the log ends at T + 3, nobody has heard of any tick after T.

1. The command names a tick L, 12 ticks after a checkpoint, to each control replica.
2. Two ticks before L starts, those send the `Closing` of [a clean stop](a-clean-stop.md#in-any-order). For a second no replica takes inputs, joins, cues or calls.
3. The leader seals L to L + 3 in one entry. Only an entry's first tick has events, so the three are empty. It seals no more in that second.
4. L becomes final, and is sent, as any tick. The command then halts the log. It lets no gate be ended for another 200 ms, most of which it needs anyway.
5. The next generation is built without the three empty ticks.

Nothing of this is logged, so nothing has to be undone. Step 5 checks its own premise against the logs: if they go past L + 3, or an input or event lies after L, those ticks stay, as before. So a late word, a new leader or a slow command can cost players those ticks, and never a wrong history.

## Asking for those ticks afterwards

The old sim nodes held the last 120 ticks, and are gone. But each archive steps the ticks from the old generation's last checkpoint to check the opening. It now keeps those states for a minute, and a gate asks the archives about any tick just before its generation's schedule.
The opening's digest covers theirs, so the command's machine has vouched for them. The gate cannot see that, and takes two archives' word.

**Not built:** the rest of the 120 ticks. An archive would have to step up to 420 ticks from the store, which at 14 ms each for 40,000 bodies takes longer than the 4 s for which they are promised.

## What it costs

Inputs are refused for about 0.4 s longer, while final ticks still flow. The stop that `change` prints includes that. A switch that goes back now costs at least 1 s of inputs.
The command and the archives each step 12 ticks in the stop, where it was about 20. An archive holds 13 states for a minute: 29 MB at 40,000 bodies. A show in which no switch is made does no more work.

## A wrong guess

We set the cue sheet back by the three ticks, and took the set list's playhead for too small a matter. An independent test found that each switch then put the list 100 ms ahead of its own song, and that this added up (BS2).
The playhead now steps back too. The test is `a_set_list_keeps_time_though_the_last_sealed_ticks_are_left_out_of_its_generation`.

## What is left

- A supervisor of an earlier release cannot be told a last tick, so the switch away from one is as before.
- If a set list's cue falls due in the three empty ticks, it is recorded in a fourth, and those four are not sent. They have no inputs.
- A show that is over 0.4 s behind is halted without waiting.
- A player whose last frames are lost on the way cannot have them sent again, as their gate ends.
