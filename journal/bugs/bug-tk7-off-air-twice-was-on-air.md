# TK7: two orders to go off air added up to being on air

**Who found it.** An independent test, on real processes.

**How it showed.** The operator went off air "from now on", and later a set list's planned break of 3 s ran out. The archives published again. A break that had been scheduled by hand did the same.

**Cause.** The next cue on a topic replaces the last, and `operator.off-air` was a topic like any other. The rule was written twice, in `CueSheet::post` and `Bill::post`.

**Fix.** Both call `ends_other`. An off-air cue yields only to a later order from the same source, by hand or by list, or to the operator's order to go back on air. A cue is by hand if a call in its tick names it. A generation's first tick repeats cues without their calls, so the bill takes those sources from the opening's programme.

| Not chosen | Why |
|---|---|
| The list gives no off-air cue while one by hand holds | It changes the numbers of later cues, so old logs would need the old rule. It mends neither a scheduled break nor a list's cue that is already posted |
| Give the operator's cue again after the break | That copy would still start after the operator had gone back on air |

**Tests.** `only_the_operator_ends_an_off_air_cue_that_was_given_by_hand`, `a_break_that_was_planned_earlier_does_not_end_an_order_to_go_off_air` and `a_set_list_does_not_end_the_operators_off_air_cue_even_in_a_later_generation`.

**Cost.** One stored flag for each cue. `replay --broadcast` of an old show that met the bug now leaves that time out. A client's `holding` still goes by the plain rule.

**Left.** Pausing a list ends its break, as it ends all its cues. docs/broadcast.md says how to make a break longer.
