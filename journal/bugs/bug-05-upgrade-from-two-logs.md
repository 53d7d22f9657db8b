# Bug 5: `upgrade` from two logs of three lost what was confirmed

**How it showed.** One replica had been down, one had lost its last writes, and the third's folder was not gathered. `upgrade` dropped accepted inputs or a ban, and said that it had them all.

**Cause.** It took a majority of logs for enough. A live group does not: after everybody has restarted, each replica needs all the others as witnesses.

**Fix.** `upgrade` asks what a live group asks. Every replica's folder must be there, and most must have a log. An empty folder stands for a disk that is gone, as it does in a cluster, and is the one old
disk that a group survives. Three relatives are refused too:

- A log that cannot be read for any reason but damage, such as a full disk while it is copied. That counted as an empty one.
- A folder with a start that most control logs lack. It is from a copy that has run, whose later term would have won, or the logs are old.
- Logs that end before a checkpoint that an archive holds.

**Tests.** `upgrade_refuses_disks_from_which_a_live_group_would_not_go_on`, and the stories `upgrade-old-shard-disk` and `upgrade-old-control-disk`. The test of a failed upgrade expected success with
a folder missing, which is this bug. It now expects a refusal, and then success with an empty folder.

**Cost.** An operator who has lost a disk must say so, with `mkdir`. Each control log is replayed once more.

**Review.** Real clusters of three and five replicas, also of e83258b, were killed part by part at random moments and upgraded. Three things were mended. A log that was still catching up on a new disk counted toward
the majority, though a live group does not count it (`upgrade_does_not_count_a_log_that_is_still_catching_up_on_a_new_disk`). And two checks refused sound disks, in 2 stops of 20: the new one of checkpoints, and the older one of the kept tick. A tick
can be final before a shard that has no body in it has sealed it, so only shards with a body in the checkpoint are now held to it (`an_empty_venue_whose_shard_stopped_first_can_be_upgraded`).
