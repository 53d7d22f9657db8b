# Bug 198: `status` said that all was well while a shard took no inputs for lack of room

**How it showed.** Found by a check of the operator's tools. Something else had filled two of a shard's three disks down to their reserve. No input was answered for two minutes, and `status` exited 0.

**Cause.** Such a shard goes on sealing empty ticks, so that its log can be cut, and they become final. `status` counted full disks as a problem only while finality had one.

**Fix.** It is a problem if a shard has a disk that is full or failing, and no majority without it. `status` names the disks, and says that the shard takes no inputs. The alert for a full disk fired already.
A control group in that state still lets players in and takes bans, so that stays a note in its parts' rows.

**Test.** `a_shard_whose_majority_lacks_room_is_a_problem_though_ticks_are_final`, which fails without the fix. In the check's case, on real processes, `status` now exits 1 in five calls of five.

**Cost.** None.

**Review,** on real processes. With two of three disks full, `status` exited 1 and named them. With one, inputs were accepted and it exited 0. Once the room was back it named no problem, and inputs were accepted. No test was eased.
