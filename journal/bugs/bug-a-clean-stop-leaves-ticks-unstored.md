# N1: a clean stop left the last inputs and bans out of the store

**Found by** an independent test.

**How it showed.** Three machines were stopped with SIGTERM under load. A backup of the store lacked a confirmed ban and 11 to 13 accepted inputs, and `restore` exited 0. `restore --old-parts` also found bans in a surviving log, and only listed them.

**Cause.** Only whole segments are stored, and every part was stopped at once.

**Fix.** A stop waits for the store, restricting calls are stored at once, and `restore` keeps those that it finds. See [the design](../a-clean-stop.md).

**Test.** `after_a_clean_stop_the_store_has_the_last_input_that_was_accepted`, `every_archive_stores_a_dismissal_at_once_and_again_with_the_next_until_a_segment_has_it`, `a_restore_keeps_the_restrictions_that_no_segment_has_and_opens_nothing_up_on_their_word` and `a_ban_that_the_store_lacks_is_kept_from_a_control_replicas_disk_that_is_left`.

**Cost.** A stop takes about 3 s longer.
