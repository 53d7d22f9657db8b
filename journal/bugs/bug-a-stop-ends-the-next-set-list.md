# The console's Stop ended a set list that was started while its call was on the way

**Who found it.** It was what [Z7's fix](bug-z-the-console-says-what-is-not-so.md) left, and an independent test found Z7.

**How it showed.** One operator pressed Stop, another replaced the list before that call reached the log, and the new list was stopped. Pause, Resume, Skip and Replace had the same gap.

**Cause.** The console read the record of calls, and then acted. The call did not say which list it meant.

**Fix.** `GET /cues` gives the list's `version`, and any call to the set list may name it. The control leader checks it as it makes the entry, as it does a venue's version, and refuses with 412. Such a call waits for the next entry if this one already has a call to the set list. The console's own check is gone.

| A list's version could be | Why not |
|---|---|
| A hash of its items | The same file run again looks alike |
| The tick at which the caller looked | A call is recorded a tick after it first shows, so two in one tick cannot be told apart. And the record of calls is bounded |
| A counter in the cue sheet | It would be stored, and sent to every gate |
| **A hash of its items and of the tick at which it began** | Chosen. The log has both already. It is the same only for one file run twice in one tick, which has the effect of one run, or by a chance of one in 2³² |

**Tests.** In the log, `a_call_that_names_one_set_list_leaves_alone_any_that_was_started_since` and `a_set_lists_version_holds_from_before_its_first_tick_however_it_is_steered`. In a browser, `a Stop leaves alone a list that was started while the call was on its way`, which was expected to fail.

**Cost.** The leader hashes the list, of at most about 50 kB, for each `GET /cues` and each such call. Format 8 has one more reason for a refusal. The console makes one request fewer for each press.
