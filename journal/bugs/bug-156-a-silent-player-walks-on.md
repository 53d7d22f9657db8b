# Bug 156: after a shard had lost its majority, a silent player walked on for too long

**How it showed.** Found by a check of the log, on real processes. A walker's line goes dead, and 0.8 s later two of their shard's replicas are paused or killed for 6 s. The intent ended after 65 to 124 ticks, where P6 allows 60.
A mere change of leader at the wrong moment could make it late too.

**Cause.** A new or woken leader called nobody silent until it had listened for half a second, but at once sealed the 45 ticks by which the control group had run ahead. One that had restarted knew of no packet, as gates
reported each only three times, and gave each body a fresh 1.9 s. One that had been paused took the reports that had waited for it as new.

**Fix.**

- A gate reports a player's last packet until the tick in which their intent would lapse is final.
- A replica keeps what each thread of each gate has said. After a break in a thread's reports, the latest replaces the earlier.
- A new leader that has heard a player's gates without a break need not listen first.
- A leader that is behind looks for the silent before it seals, and holds its seals while it listens, if it is in doubt about any moving body.
- A lapse goes into the tick in which it fell due, by the schedule of that time. In the oldest open one it would stop a body in ticks in which its player was heard.

**Tests.** In `log/tests/liveness.rs`: `a_silent_players_intent_ends_within_two_seconds_if_its_shard_then_loses_its_majority`, `a_silent_players_intent_ends_within_two_seconds_if_its_shards_leader_dies_just_then`, `a_silent_players_intent_ends_within_two_seconds_if_they_were_heard_until_a_power_cut` and `an_intent_holds_in_every_tick_of_such_an_outage_in_which_its_player_was_heard`.
In the gate: `replicas_are_told_of_a_players_last_packet_until_the_tick_of_its_lapse_is_final`.

**Cost.** A shard whose leader has restarted or been paused is back up to half a second later, if anyone was moving. A silent player is reported 13 times, not 3, and all through an outage. Inner protocol 8.

**What failed.** At first a leader also waited the whole half second for bodies that no gate had named. After a restart of every part none will, and `two_seconds_after_everything_is_back_answers_are_quick_again` failed. It now waits for those only in the first 300 ms of its life.

**Still open.** If every gate that heard the player fails too, as in a power cut, a restarted leader has nobody to ask. It cannot tell that body from one whose player waits at a gate that cannot yet check tickets, so it gives each 1.9 s from when the venue runs again.
To stop them all at once would break the other half of P6. To know would take every packet's time in the log. `a_silent_players_intent_ends_within_two_seconds_if_their_gates_fail_too` is expected to fail.

**Review.** On real processes the first case passed: the body stood within 53 ticks. Then six walkers fell silent around a fault, while three were heard. Faults: the leader killed, paused or cut off, its machine, two or all three replicas, two machines, and both logs.
No silent one walked for over 52 ticks, where before the fix one did for 152. After one fault ticks were in time again within 0.4 s, and after a lost majority within 0.9 s of its return (0.4 s before the fix). No hold stalled, also in two runs of random faults.
Those who were heard walked on, except in the case that is in [bug 12's review](bug-12-heard-without-a-seat.md). Two of the gate's tests now expect more reports, and the log's test has a gate that repeats itself; the limit of 60 ticks is as it was. A power cut and a large crowd were not tried.

**Review** of the tests. Two checks had been lost, and are back: that an intent ends only once in an outage, and that a waiting resume is reported within a second. Both pass.

**Closed.** A body that no gate has named now goes by its last input in the log. `a_silent_players_intent_ends_within_two_seconds_if_their_gates_fail_too` passes, for every length of silence from 0.3 to 2 s.
A lease in the rules was [tried first](../an-intent-is-a-lease.md).
