# W4, W5, W6 and J16: the native libraries gave false statuses, and dropped cues in silence

**Who found them.** Independent tests on real processes, and for J16 a reading of the manual.

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| W4 | An unasked `quayside_renew` returned OK and dropped the ticket, or said that the session was over | Only the thread that had asked could take one | It is used at once, as in TypeScript | `a_renewal_that_was_not_asked_for_goes_to_the_client` |
| W5 | A budget of 0 was 300 | A zeroed struct must mean the default | C and C# have a constant for it, and in Godot 0 is 0 | `a_game_can_ask_for_nothing_but_its_own_body_and_one_that_names_no_budget_gets_all` |
| W6 | One who got in on a renewed performer's ticket could not stream | The role was read from the first ticket | The session says what it is | The script that found it |
| J16 | Beyond 4,096 unread, the oldest cues went in silence. C kept the samples of only 33 streams | The queue needs a bound, and had no way to say so | `CuesMissed` gives the count. Every stream of the last second is kept | `a_game_that_takes_no_event_is_kept_only_so_many_and_then_gets_the_latest_in_order`, `every_stream_of_the_last_second_has_its_sample` |

For W5, to make 0 mean 0 would have blinded every game that sets only `whole_crowd`, as the header allows. A new field would have changed the struct's size.

**Cost.** Rust's `Update` has one more variant, and C's events one more kind.
