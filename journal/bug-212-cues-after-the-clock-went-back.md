# Bug 212: a performer's cues got no verdict after the venue's clock had gone back

**How it showed.** Suspected by a tester, from reading, and then shown on real processes. The clocks were ten minutes ahead at a cold start, and a performer gave 17 cues. The clocks were put right, the cluster was restarted, and the performer joined again. None of their cues got a verdict. Without the step back all did.

**Cause.** A new client takes its first key from the venue's clock. The log ignores a key below the body's last 16, as it may be a late repeat. Later cues wait behind the first.

**Fix.** A takeover drops the oldest of 16 verdicts, so the next key is judged whatever it is, and those above it follow. No late repeat comes in by that, as the log takes no cue from a session that was replaced.

**Test.** `a_performers_new_session_gives_each_cue_once_though_the_clock_of_its_keys_has_gone_back`, which fails without the fix.

**Cost.** No format changes. A client that repeated an earlier session's key, 16 or more cues old, as its new session's first would have it judged again: ours carry no cue from one session to the next. While a session's keys are below its predecessor's, only its latest verdict is kept. Replicas that start from snapshots of an earlier build could differ on such a low key, if a takeover of that body lies between their snapshots and none follows: `upgrade --anew` rules that out.
