# The feed served null players, and endless empty pages, from a faulty bucket

**Who found it.** An independent test of the clients and connectors.

## Damaged reads

**How it showed.** A bucket cut 30% of its reads short, with status 200. The feed gave events with a null `player` or `time_ms`, and told of no gap.

**Cause.** A follower learns players and the schedule from its checkpoint's register and from earlier files. It passed over those that it could not read, and went on knowing too little.

**Fix.** A checkpoint is no start if its register's read is damaged, or if a body is still nameless after a damaged file was passed over. The follower then starts earlier, and either learns it all or meets the damage as a gap.
A gap ends only at a checkpoint that is such a start. A file that is missing is passed over as before, so a `left` just after a gap may still have no `player`.

Formats 1 and 2 have no registers, so by that rule one rotten file would make a gap of the rest of their history. There a damaged file is read 16 times before it counts as lost. No reader can tell a file that is damaged at every read from a rotten one.

**Cost.** A gap is 10 s longer if the damaged files alone name somebody who leaves just after it.

**Tests.** `reads_that_come_back_damaged_change_no_event` and `a_gap_ends_where_no_damaged_file_is_needed_to_name_a_player` failed without the fix. `reads_that_come_back_damaged_change_no_event_in_a_history_without_registers` was not run without it.

## A file that is withheld

**How it showed.** A bucket answered 500 for one old segment. A reader got empty pages with `more` for ever. For a checkpoint they got 503.

**Cause.** The feed took it for an outage. And it listed the store again after any failure, giving an empty page meanwhile. A director takes the first page that any archive gives, so those hid the failures.

**Fix.** A file that is withheld while others are given counts as damaged, as it does for `restore`. Nothing is given up by that, as only the reader passes a gap. Only a flaw in history causes another listing.

**Tests.** `a_segment_that_a_bucket_withholds_is_a_gap`, `a_checkpoint_that_a_bucket_withholds_is_passed_over` and `a_failure_to_reach_the_store_is_told_without_waiting_for_another_listing`. Each failed without the fix.
