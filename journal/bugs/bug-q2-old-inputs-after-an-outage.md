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

On real processes 14 players each jumped once in an outage of 4.5 s:

| Away | Accepted |
|---|---|
| Everything, paused or killed; or the shard, killed | None |
| The shard, paused | The last 4, at most 1.3 s old |
| The shard and the control group, paused | 1, which had waited in the shard's socket |
| The control group, paused | The first 8, which the shard took as they came |

**Cost.** In an outage of 1.3 to 3.5 s, some inputs that used to be accepted are refused. Clients make the latest again.

**Left.** The last three rows. Those inputs reached a gate in their window and were sent on at once, and nobody could yet know that their ticks would be put off. An answer cannot be taken back, so they act after the outage. `no_input_that_is_made_in_an_outage_acts_seconds_later` is expected to fail.
A client that resends its old stamps, as it was told to before, has only the gate's rules.
With the earlier TypeScript client and everything killed, 4 of the 14 were still accepted.

## Why no rule closes it

An input is acknowledged within about 50 ms, and its tick is final after about 300. Let every machine stop in between, for a minute. P2 says that the input is applied, and nothing can be applied before the minute is over.
Up to the acknowledgement that run is the same as one with no fault, in which P3 has it accepted. So some input acts a minute after it was made, unless answers wait for finality, which the guard on acknowledgements forbids.
A rule can only shorten the time for which a shard goes on accepting:

| Option | |
|---|---|
| Hold jumps, shoves and emotes to the 56 ticks of inputs that move a body, in place of 120 | Built, and taken out again. They would still be put off by the whole outage, and the test's input comes at tick 30. It also changes the course of simulated shows with such an outage: seed 2011217 no longer showed its own open bug |
| Refuse from under a second on | Not built. An outage of under 2 s is caught up with, and its inputs act at their own ticks. The shard cannot know yet which kind it is in, so it would refuse those too |

A review found the argument sound only for inputs that are acknowledged before the outage can be known. It would put the first option back, which halves the exposure. And for a paused shard, judging an input's age by the time at which the kernel received it is untried.
