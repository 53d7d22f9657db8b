# Bug 212: a performer's cues get no verdict after the venue's clock has gone back

**How it showed.** Suspected by a check, from reading, and then shown on real processes. The clocks were ten minutes ahead at a cold start, and a performer gave 17 cues. The clocks were put right, the cluster was restarted, and the performer joined again. None of their cues got a verdict. Without the step back all did.

**Cause.** A new client takes its first key from the venue's clock. The log ignores a key below the body's last 16, as it may be a late repeat. Later cues wait behind the first.

**A fix was tried, and undone.** A takeover dropped the oldest of the 16 verdicts, so that the next key was judged whatever it was. That cured the case. But a review, on real processes, had five of 20 cues logged twice by repeating
old keys in a new session (S8). And it changed what old entries mean, so the replicas of an earlier build's world came to disagree. A cue that waits is the lesser bug.

The log cannot tell a low key from a late repeat, so we thought that a whole fix must tell a new session its body's last key.

**Review,** on real processes, once the fix was undone. The state machine's code is again as it was. In a new session no repeat of 20 old keys was logged again. A world of f0d449a0, with one replica's snapshot from before a takeover,
went on and numbered each cue once. With the fix, in three runs of three, the next cue after a low key got no verdict there, and in the one that was looked into it had the same number.

**It was worse than listed.** A leave waits for the verdicts on its player's cues, so such a performer could not leave either.

**Fix.** A key counts one session's cues, and no clock is involved. The sheet notes which session a body's verdicts belong to, and drops them at the first cue of another.
The log already ignores a session that has been replaced, so no late repeat can follow. Neither fault of the first fix comes back:

- A key now means nothing outside its session, and a client never carries an unanswered cue into a new one. Within a session the last 16 verdicts are kept, as before.
- An entry says whose count its key is. Old entries say nobody's, and are judged exactly as they were.

**Why not the session's epoch,** as for inputs? A restore sets every epoch back to 0, but carries the verdicts over. The next takeover's first cue would then be told an older session's verdict, and never be given.
The session's name, 64 random bits, has no such reuse.

**Tests.** `a_performers_new_session_gives_each_cue_once_though_its_keys_are_lower`, which was the expected failure; `a_new_session_is_not_told_an_older_ones_verdict_even_after_a_restore`;
and `an_older_logs_cues_share_their_keys_across_sessions_as_they_did`.

**Review of that,** on real processes. With the clock put back by 45 s, the performer got a verdict and left. In a world where d39c311a had logged a performer's cues, a new client's first cues were given after `upgrade`, and again after `restore`.
The audit's `performers-sessions` has a cue logged but unanswered as the gates die, the power is cut, or the world is upgraded. Each got one verdict, and a fan was told it once.
