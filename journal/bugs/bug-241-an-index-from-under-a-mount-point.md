# Bug 241: an index from under a mount point could still replace the share's

**Who found it.** A reading of [the first fix](bug-sdk-5-the-broadcast-after-a-fault.md) for an unmounted share, which an independent test of the connectors had called for.

**How it showed.** In a test only. If the share goes in a broadcast's first seconds, the index under the mount point begins at the same tick as the share's. It then replaced that, and listed clips that were not on the share.

**Cause.** Where an index begins does not tell which folder it is of. And an index that began elsewhere was taken over if it ended later, with the writer's belief that its venue was there.

**Fix.** A writer lists only clips that are there: if the place's index ends earlier than its own, it looks for each clip in between, and starts again if one is missing. It reads the index again after it has written its clips,
and starts again whenever that begins elsewhere.

**Rejected.** Starting again at any older index: a slow twin would then cost every archive a replay.

**Tests.** `an_index_that_was_begun_under_a_mount_point_never_replaces_the_shares`, and `an_older_index_that_a_slow_twin_has_put_back_is_put_right`.

**Cost.** Two more small reads for each batch of clips.
