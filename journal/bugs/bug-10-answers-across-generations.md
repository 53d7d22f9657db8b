# Bug 10: an accepted input's answer never came after `upgrade` or `restore`

**How it showed.** The client resent it for a minute, gave up, and was shown out, though its body was there.

**Cause.** A generation opened from a hand-picked part of the old state, which had neither sessions nor answers. A gate said nothing to the inputs of a session whose body it did not know.

**Fix.** `upgrade` now opens from the control group's whole state, and from all that the shards would know after a restart. The two `succession.rs` name every field, so a new one does not compile until
somebody says what becomes of it. Sessions, epochs and fences go on, so players stay in. The answers are in the first entries of each new shard, and are forgotten like any others.

History has no sessions, so `restore` ends them all. It rebuilds the answers of the last 65 s from the accepted inputs, and the control group lets a lost session ask for its body's. Any other input is
`TooOldToTell`, at once, as is every input of a session that is not known at all.

**Tests.** All of `processes/continuity.rs`; `log/tests/generations.rs`; `a_session_that_the_log_does_not_know_...` in the gate; the stories `upgrade` and `restore`.

**Cost.** One byte in each entry of a shard, and a new format of folders. A new shard's log begins with about 3 bytes for each input of the last minute. `restore` holds that minute's inputs in memory, and
skips 2^24 of each body's input numbers.

**What failed.** At first a lost session's numbers were doubted only up to a margin, and refused as `Absent` beyond it. The story `restore-twice` has numbers beyond any margin, so now a gate tells such a session of no refusal.
And only the latest generation's inputs were read, which lost the answers of a `restore` just after an `upgrade`.

**What is left.** History has no refusals, so after a `restore` an input that was refused is `TooOldToTell`.

**Review.** The test that first showed it passes unchanged. A review read what each field of the control state becomes, with the spectators, endings and call index that other fixes have added, and how a log of e83258b is read, and found no fault. That part was read only.
