# Bug 199: a steward's call was refused with 401 and had taken effect, if they were dismissed just after it

**How it showed.** Found by a check of the operator's tools, on real processes with no fault. In 30 dismissals, 34 of the 256 bans that got 401 were in the list of bans. `operate unban` exited 1 after it had taken effect, five times of five.

**Causes.** The leader answered from the state after the whole entry, and looked for the caller before it looked for the call's record. And `operate` and the console ask a second director after 150 ms, and took its 401 as final while the first was about to confirm.

**Fix.** An action that has a record gets its answer, whoever its caller is by now. A 401 is final for `operate` and the console only once every director that was sent the call has said it. If one never answers, they say that the call may have taken effect.

A caller of the API who retries by hand after their dismissal still gets 401 for the retry, which did change nothing. To tell them more, a stranger's request would have to be read.

**Tests.** `a_call_that_took_effect_is_not_refused_though_its_steward_is_dismissed_just_after_it`, and on real processes `a_steward_who_is_dismissed_just_after_an_unban_is_not_told_that_it_was_refused`. Both fail without the fix.

**Cost.** An action with a bad token is refused up to 5 s later if a director takes it and then hangs.

**Review.** On real processes, none of 232 bans that got 401 had taken effect, and five unbans of five exited 0. The change and its tests were read, and nothing was found. The console and a director that hangs were not tried.
