# A clean stop of a venue that waits left its last inputs unstored (SL1)

**Found by** an independent test.

**How it showed.** The sim nodes' machines were stopped 25 s before the rest. The store lacked 12 of 612 accepted inputs, and `restore` found no flaw.

**Cause.** After 20 s with no final tick the log seals no further. That is nearly always inside a segment, and only whole segments are stored. The stop also waited for the present tick by the schedule, which could never come.

**Fix.** When the log is closed for a stop, the control group may seal on, to the end of the segment after the last tick for which a shard can have accepted anything. The stop waits for that tick, if it is before the present.
The same holds when the venue waits for a checkpoint, or after an alarm.

**Not chosen.** To seal on whenever the venue begins to wait would cover the loss of its disks too. But the shards would have to refuse inputs for those ticks, in every outage.

**Tests.** `a_venue_that_waits_seals_the_whole_segment_of_its_last_input_for_a_clean_stop_and_little_more` and `the_stop_of_a_venue_that_waits_goes_by_its_last_seal_though_the_schedule_then_starts_again`.

**Cost.** Such a stop takes up to 6 s longer, and leaves up to 240 more ticks to step at the next start.

**What is left.** While the venue waits and runs, up to a segment of its inputs is only in the log. So is it after a stop in which the shards' disks are full.
