# Bug 130: a gate that woke from a long pause took the body from a session that was playing

**How it showed.** A player's gate was paused with their hello unread. They began a new session at another. When the first woke, over 5 s later, the old session replaced the new: 16 times of 16. Found by a check of the core, on real processes.

**Cause.** The kernel's stamp of arrival is on the wall clock, which may be set. So one that was over 5 s old was not believed, and the bytes were taken to be new.

**Fix.** Each thread notes when the wall clock last gained a second on the steady one, and believes any stamp from after that. The control group already drops a hello that is older than its player's last session.
An input that had waited for over 3 s was given up before the log could answer it, so its time to be answered now counts from 1.5 s before it was read at most.

**Test.** `what_has_waited_through_a_long_pause_is_old_unless_the_clock_was_set_meanwhile`, and `an_input_that_has_waited_through_a_long_pause_…`.

**Second fix.** A check of the fix found that the kernel dates unread bytes by a close that follows them, so a frozen client that was shut later still took the body. A gate now learns of that end in the same turn as of the bytes: `the_last_message_of_a_websocket_that_was_dropped_comes_in_one_turn_with_its_end`.

**Cost.** None.

**Review.** The script that showed it passes. With a bare close after the new session had begun, the first fix failed 8 times of 8; the second passes that too. WebTransport, TLS and a clock that is set were not run.
