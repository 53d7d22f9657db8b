# Bug 212: a performer's cues get no verdict after the venue's clock has gone back (open)

**How it showed.** Suspected by a tester, from reading, and then shown on real processes. The clocks were ten minutes ahead at a cold start, and a performer gave 17 cues. The clocks were put right, the cluster was restarted, and the performer joined again. None of their cues got a verdict. Without the step back all did.

**Cause.** A new client takes its first key from the venue's clock. The log ignores a key below the body's last 16, as it may be a late repeat. Later cues wait behind the first.

**A fix was tried, and undone.** A takeover dropped the oldest of the 16 verdicts, so that the next key was judged whatever it was. That cured the case. But a reviewer, on real processes, had five of 20 cues logged twice by repeating
old keys in a new session (S8). And it changed what old entries mean, so the replicas of an earlier build's world came to disagree. A cue that waits is the lesser bug.

The log cannot tell a low key from a late repeat, so a whole fix must tell a new session its body's last key. That is a change to the players' protocol, and has not been tried.

**Test,** expected to fail: `a_performers_new_session_gives_each_cue_once_though_the_clock_of_its_keys_has_gone_back`.

**Review,** on real processes, once the fix was undone. The state machine's code is again as it was. In a new session no repeat of 20 old keys was logged again. A world of f0d449a0, with one replica's snapshot from before a takeover,
went on and numbered each cue once. With the fix, in three runs of three, the next cue after a low key got no verdict there, and in the one that was looked into it had the same number.
