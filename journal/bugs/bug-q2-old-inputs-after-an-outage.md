# Bug Q2: after an outage, inputs that were seconds old were accepted

**Who found it.** A reading of the journal (U12), and then an independent test of suspected losses.

**How it showed.** Every part stood still for 4 s. Jumps that had been made 3 s before any gate could read them were accepted, and acted nearly 4 s after they were made.

**Cause.** After an outage of over 2 s the schedule starts again, so a stamp of the old schedule names a tick that is open once more. Only an early stamp in the same packet gave that away ([bug 95](bug-95-slow-answers-after-a-restart.md)).

**Fix.** Whoever knows an input's age says so.

| Who | Does |
|---|---|
| A gate | Submits as late what it has had for 1.3 s, unread or unanswered. That is the longest lead and the window, so the tick is sealed by then unless there is an outage |
| A gate | Takes all that arrived before the new schedule was logged as outdated |
| A client | On hearing of a new schedule, resends what is unanswered with the stamp 0. It gets the answer that an earlier copy had, or `Late` |

| Not chosen | Why |
|---|---|
| Name the schedule in `Inputs` | A new version of the protocol. A stamp of 0 says as much |
| Refuse all up to a resume's `last_input` | It refuses timely inputs of those who change gate after a restart |
| Have the shard go by its clock | One wrong clock would refuse a whole shard's inputs |

**Tests.** `an_input_that_has_waited_seconds_for_its_gate_or_its_shard_is_submitted_as_late` and `what_was_done_in_an_outage_is_not_accepted_though_a_new_schedule_opens_its_ticks_again`.
The TypeScript session repeats the Rust one's recordings, which have new schedules. The test of `last_outdated` had a packet arrive before the schedule was logged, and pass; it is now refused, and the old cases arrive 100 ms later.

With only those rules, on real processes, 14 players each jumped once in an outage of 4.5 s:

| Away | Accepted |
|---|---|
| Everything, paused or killed; or the shard, killed | None |
| The shard, paused | The last 4, at most 1.3 s old |
| The shard and the control group, paused | 1, which had waited in the shard's socket |
| The control group, paused | The first 8, which the shard took as they came |

**Cost.** In an outage of 1.3 to 3.5 s, some inputs that used to be accepted are refused. Clients make the latest again.

## The three ways that were left

The last three rows are inputs that reached a gate in their window. And with a client that resends its old stamps, and everything killed, 4 of the 14 were accepted.

| Way | Cause | Fix |
|---|---|---|
| The shard took inputs for 2 to 4 s of the control group's outage | It could not know whether the schedule would restart, and had only two choices: accept or refuse | A third: wait. While the control group is 200 ms overdue, an input for a tick that it has not sealed gets no answer. If it catches up, the input is accepted at its own time |
| An input waited in a paused shard's socket | A tick's number does not say by which schedule the gate had judged it | `Submitted` names the schedule. A shard refuses what was judged by another. That also settles those that have waited, if the schedule restarts |
| A client resends its old stamps | The gate took them for new ones | For 5 s after a restart, a gate submits as late the numbers that it had seen before, and those up to a resume's `last_input` |

The last was once turned down, as it refuses timely inputs of those who change gate. But a late copy gives way to one that any gate had in time, so only an input that no other gate got is lost.

| Tried, or thought of | |
|---|---|
| Hold jumps, shoves and emotes to the 56 ticks of inputs that move a body, in place of 120 | Built, and taken out again. They would still be put off by the whole outage |
| Refuse as soon as the control group is overdue | It refuses inputs of outages that are caught up with, and a leader whose clock is ahead would refuse all near players'. To wait costs such a leader about 100 ms an answer |
| Always wait | **Failed.** While finality crawls the schedule restarts every few seconds, and 49 inputs were unanswered where the test allows 9. So within 30 ticks of a restart they are refused at once |
| Go by the kernel's time of arrival | It misses an input that waited at the sender's end of a cut link |

**Tests.** `no_input_that_is_made_in_an_outage_acts_seconds_later`, `no_input_that_waits_for_a_paused_shard_acts_seconds_later`, `no_input_that_reaches_its_shard_after_the_new_schedule_acts_seconds_later` and `an_old_stamp_that_is_resent_after_a_restart_of_the_schedule_is_submitted_as_late` each failed without the fix.
`an_input_that_is_made_in_an_outage_that_is_caught_up_with_acts_at_its_own_time` holds the other side.

Three tests of lapses needed accepted inputs that lie ahead after a restart, and got them by this bug. They now stamp the same ticks ahead as the outage begins.
`a_shard_answers_no_input_until_it_reaches_a_disk_of_the_control_group` counted inputs that were accepted 4 s into an outage. It now counts the answers that were withheld.
`an_input_from_an_outage_does_not_undo_a_newer_one` needed over 100 overtaken inputs in each of four shows, and the fix leaves 0 to 4. It now gets over 400 in all from 80 shows whose players stamp ahead (24 gave 219), and the old shows must have few.

**Cost.** Five bytes for each input between a gate and a shard. While the control group is overdue, answers wait, for up to about 1.6 s, when the gate submits the input as late.
When it catches up, the inputs that waited have the 30 ms for which a seal waits, so a busy shard may refuse some as late. That was not measured.

## What no rule can close

An input is acknowledged within about 50 ms, and its tick is final after about 300. Let every machine stop in between, for a minute. P2 says that the input is applied, and nothing can be applied before the minute is over.
Up to the acknowledgement that run is the same as one with no fault, in which P3 has it accepted. So some input acts a minute after it was made, unless answers wait for finality, which the guard on acknowledgements forbids.
That now concerns the inputs of the first 200 ms, which leaves room for an election, and those of ticks that the control group had sealed. Those ticks keep their times, and are only late.
It seals 45 without a paused shard, so an input that is made 1 s into that pause is accepted when it ends, though one at 1.4 s is refused: `one_that_is_made_as_a_shards_pause_begins_is_accepted_afterwards`. They had no answer before it, so the argument above does not cover them.

A client that breaks the protocol can still show an old stamp for the first time, on a seat that outlived the outage, in that tick's new window. Its packet is to the byte that of an input made just then.
