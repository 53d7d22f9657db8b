# Bug 95: answers stayed slow after everything restarted

**How it showed.** Everything was killed for 1 s with 2,600 inside. Acknowledgements took 2 s for two seconds beyond the recovery. In virtual time, with a log that has two fifths of its time to spare, answers that took over a second were still coming 3 to 4 s after the return.

**Cause.** Every player sends all that they did during the outage. Those inputs are late, and only the log may refuse them, so each cost it as much as a fresh one. And each cost its gate one of the retries that it rations to a backlogged shard.

**Fix.** A player's late inputs have consecutive numbers, so the gate sends them as a *run* of up to 32. That is one retry, one item in every queue, one decision, one item in the entry and one answer. Fresh inputs go first, as before.

P3's one answer holds as the leader cuts a run wherever a number has a committed answer, and decides it one by one if any number is on its way into the log, or the body is being closed or taken over. A run whose last tick is still open waits for that seal, as a single late copy does.

To read, decide, log, apply and answer one input took a leader 200 ns, with 10,000 bodies. Runs of 8, 16 and 32 took 470, 520 and 800 ns. So the leader's bounds, and the simulator's slow log when it answers, count a run as two inputs and one more for each ten.

**Tests.** `two_seconds_after_everything_is_back_answers_are_quick_again` in the simulator, and `runs_of_late_inputs_among_other_traffic_get_no_wrong_answer_from_a_shard`, which mixes overlapping runs into the search for a wrong answer.

**Cost.** A byte for each input between gate and log, and a list in each entry and answer. A late input may wait for the seal of a later one in its run.

**Not seen.** The slow return of finality in the real run was never reproduced, and that run's scenario was not kept.

**Review.** By reading, no input can get two answers. One that was in time can be refused only if its late copy is in a run that ends over 4 s beyond the shard's last seal, and is decided first.

Measured again on a busy computer, runs of 2, 8, 16 and 32 cost 1.1, 1.8, 2.3 and 4.3 singles. The simulator counts the weight only for answering, and so charges 1.6, 1.6, 2.1 and 3.3: a little too little.
And the margin is thin. The test allows slow answers until 2 s after the return. In six shows the last came after 1.1 to 1.6 s, but in one after 4.4. With the whole weight charged they came after 1.5 to 2.2 s, and three were too late.
After an outage of 3 s, all of four shows had slow answers 5 s after the return, when the log's slowness had ended.

**Second fix.** A trace of the shard showed why. After an outage of over 2 s the schedule restarts, so what players stamped meanwhile is not late but ahead. The first second of it was accepted, and steered bodies by what was 3 s old. The rest was early,
and only late inputs made runs. And a gate that rationed its resends took the latest inputs one by one, which broke up what runs there were.

Now early inputs make runs too, and a resend is rationed by the run. With only that, slow answers ended 4.4 to 4.6 s after the return. So a gate also takes an early stamp, in the first 5 s of a schedule and from a player who was inside before it, as a sign that
the inputs before it in that packet are outdated too. They go in the same run. One show in six still missed the 2 s, by 25 ms. A trace showed that a body's second run was decided one by one
while its first was on its way into the log. Now a body may have several, and a run is also cut where such an answer begins or ends.

In eight shows the last slow answer then came 0.8 to 1.7 s after the return, and in eight with an outage of 1 s after 1.1 to 1.9 s. So the margin is still thin.

`two_seconds_after_an_outage_of_three_answers_are_quick_again` passes. It costs a byte in each run, and those inputs, of which the client makes the latest again. It was not tried on real processes.

**Review of the second fix.** On real processes, 12 players sent each input to two gates in random pieces, and asked again at a third. Everything, the shard or the control group was killed or paused for 1 to 5 s, and some new shard leaders were killed too.
Of 33,793 inputs in two runs, each had one answer. None was refused as early unless a restarted schedule had overtaken its stamp. How quick the answers were under load was not measured.
The rule for outdated inputs goes by the packet. Old stamps that come without an early one are still accepted, if their ticks are open.
