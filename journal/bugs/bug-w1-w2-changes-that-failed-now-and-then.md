# Bugs W1 and W2: two stories of `change` failed in one run of CI

**Who found it.** CI, in `a_command_that_is_killed_at_any_step_leaves_one_generation_running` and `a_show_goes_on_through_other_shards_five_replicas_a_new_authority_and_a_new_program`.
Only their names were kept. So we hunted, and found three faults of the product, each of which can fail these stories. A fourth was found by an independent test: [a supervisor could die of SIGPIPE in a switch](bug-what-a-change-left-behind.md#a-supervisor-died-of-sigpipe-as-it-became-its-next-program),
when it answered a caller who had gone, as a killed command has. **Which of them CI met is not known.** None lost an input.

## The hunt

The stories were left as they were. The computer had a load of 150 to 500 on 32 cores.

| Trouble | Runs of each story | Failed |
|---|---|---|
| None but that load, on disk and in memory | 5 | 0 |
| Twelve spinning threads on the same eight cores | 1 | 0 |
| One to four processes paused for up to 1.5 s, again and again | 2 | W2 once: fault 2 |
| A disk of 100 MB/s, whose large syncs hold all others up | 1 | 0 |
| The same at 30 MB/s | 1 | W2: its five copies of a program of 366 MB took over a minute |
| Syncs that stand still for half of the time, up to 6 s at once | 1 | W2: groups kept losing their leaders, and the crowd could not play |
| All processes paused for up to 5 s, every few seconds | 2 | Both, rightly: each change went back after 2 s of silence |
| Some 30 switches in a row, by `every_write.rs` | 2 | Both runs: fault 3 |

## 1. A log that grew while it was read was taken for damaged

A change copies the logs while the show runs, with the reader that a starting replica uses. That reads to the first zeros, and then looks at the rest of the file. Whole writes beyond the end mean rot, and are refused.
In a running log they mean only that the replica has written since. In 100 dry runs among 40 players, 3 reads of a shard failed. The command hid that by asking the next replica, and failed if all did.

**Fix.** Until the halt, a log ends wherever the reader finds its end, if that is no sooner than its replica had noted as synced. After the halt it is read as strictly as before, and only that read decides what the next generation has.
To read again after a failure was rejected: a busier log fails more often.

**Tests.** `writes_beyond_the_end_are_damage_only_if_the_replica_is_halted_or_had_synced_them` lays out what the reader finds, and the strict reader refuses that every time.
`a_log_that_grows_while_it_is_read_is_not_taken_for_damaged` runs the race itself. With the strict reader it failed in 2 runs of 20.

## 2. A replica that was behind was taken to have lost entries

**How it showed.** "cannot read the log of shard2: its group has taken back entries that were read earlier", and the change went back.

**Cause.** The log is followed twice before the halt, each time from the first replica that can be read. Fault 1 makes those differ. If the second had not yet got as far as the first, its end did not fit what had been read.

**Fix.** Before the halt such a log is no news, and is passed over. After it the longest log must still fit.

**Test.** `a_replica_that_is_behind_the_one_that_was_followed_so_far_changes_nothing`.

## 3. Switches in a row left every player without answers

**How it showed.** After a switch ticks were final, but no input was answered for over a minute. `status` said that the gates "get no answers from shard0".

**Cause.** A shard keeps each answer for 65 to 70 s, in a window of 8,192 for each body. A player whose window is full waits. A new generation takes the answers over as if it had just given them.
So while switches came under 65 s apart, none was ever forgotten. At 60 inputs a second, two switches half a minute apart are enough. These stories' players make up to 50, and on a slow computer their switches lie about so far apart.

| Option | |
|---|---|
| A larger window | It only takes more switches |
| Carry each answer's age over | Shards' ages differ, and are merged. Most answers are written ahead of the stop, so their ages would be wrong or all be sent again |
| Go by the tick in which an answer was given | Ticks jump by up to 300 in a switch, so answers would go too soon |
| **Leave out answers that 3,900 later ones have followed** | Chosen. No gate lets a player make more in a minute, so P2's 60 s hold. No stored type changes |

**Test.** `generations_in_a_row_keep_a_minutes_answers_and_leave_room_for_the_next_minutes`. The two runs that had failed now each went through 74 switches.

**Cost.** A player who keeps up 60 inputs a second gets the original answer for 65 s and not for 70, if a switch comes between.

**With an outage as well.** An independent test of the fix had players act 59.5 times a second through a switch and then an outage of 8 s. About 70 s after the switch they had no answer for 3.5 s, and lost those inputs as late.
What is handed on leaves under 2 s to spare at that rate, and an outage delays the forgetting. More pages would only take more outages. So a window now also forgets, at each new page, the answers that 7,800 later ones have followed.
That is all that a gate lets through in a minute, refusals included, and it fits the window. Only a client that sends more, through two gates, can be told `TooOldToTell` sooner.
The tests are `a_player_who_acts_in_every_frame_has_every_answer_after_a_switch_and_then_an_outage` and `a_full_window_has_the_same_floor_on_a_replica_that_has_started_from_a_snapshot`. The case has not been run again on real processes.

## Wrong guesses

That the stories raced with their own waits for the supervisors: reading found no such race. That they starved beside the browsers: they passed on far busier cores.
A disk that is nearly full remains possible, as W2 needs 3.3 GB for a moment. A story that fails now prints `status`, the free space, the ledgers and each player's count, and fails as soon as a player has.

The failure in the run before, of the story of a power cut, is [bug 218](bug-218-staged-for-good.md).
