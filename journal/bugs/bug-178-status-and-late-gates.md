# Bug 178: `status` said that all was well while every tick was late at every gate

**How it showed.** With 150 ms each way between the gates and the other parts, players got every final tick after 466 ms. `status` exited 0, and said "worst lag lately 312 ms". Found by a check of the operator's tools.

**Cause.** `status` and the alert `QuaysideTicksLate` judged finality by the directors alone. A tick is final only when the gates have heard of it.

**Fix.** It is a problem if every gate that is open hears ticks late, or if gates that serve players on two machines do. One machine's gates are covered by their partners. The alert also fires if every gate is late.

The same check found three cuts under which it exited 0 too:

| Cut | Why it was missed | Now |
|---|---|---|
| Every gate from every sim node, so no player got a final tick | A gate judged itself by the announcements that it heard | It says each second which tick it has whole, and is `cut_off` if that stays a second behind |
| Every gate from a shard, so no input was answered | A gate without players did not know, and seemed to take players | It is a problem if gates on two machines are cut off, and any of them has players |
| The archives from the shards (from reading) | No archive complains | It is a problem if archives run, and history is a minute behind |

**Tests.** `a_gate_that_hears_of_final_ticks_and_has_none_to_send_says_so`, `a_gate_that_has_no_players_does_not_hide_…`, `history_that_is_a_minute_behind_…`, `ticks_are_late_if_every_gate_hears_of_them_late_but_one_gate_is_covered_for`, and one in `alerts.test.yml`.

**Cost.** One more event a second in a gate's record, and `archived_tick` in a part's status.

**Review,** on real processes. The slow links and both cuts of the gates now give exit 1, and so do archives that have been cut from the shard for 70 s. There was no false alarm in a venue that was empty for two minutes, with two gates drained, or after a stop, an `upgrade` or a `restore`. The alert was only read. No test was eased.
One gap was found, twice in two runs. With 200 ms each way between gates and sim nodes alone, no player got a final tick in under 733 ms, and `status` exited 0: scenes counted as missing only when they were a second behind.

**Since then.** With slow links between only the gates and the sim nodes, digests came in time and scenes after 733 ms, and `status` exited 0. A gate's worst lag now counts a tick that it cannot send after 500 ms, if it finds one in two seconds in a row
(`a_gate_whose_scenes_keep_coming_late_…`). The alert did not see that.

**Review** of that, on real processes. With 200 and 600 ms each way `status` exited 1, five times of five. With no delay it exited 0, except once the busy computer had made ticks late at the director too.

**The alert.** While a gate's scenes keep coming late, by the rule of `status`, it counts one late tick a second in `quayside_late_ticks_total`. So `QuaysideTicksLate` fires as it stands. A tick that is not final yet is not counted, and the histogram of lags is as it was.
`a_gate_whose_scenes_keep_coming_late_tells_prometheus_so` was the expected failure, and passes unchanged. On real processes, with 200 ms each way, each gate counted 13 or 14 in 14 s, and none before that. Prometheus itself was not run.

**Review** of that, on real processes. With no delay no gate counted a late tick. With 200 and 600 ms each way every gate did, and `status` exited 1. The alert's rule was only read: it needs the histogram to grow too, which it still does.
