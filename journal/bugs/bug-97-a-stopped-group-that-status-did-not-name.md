# Bug 97: a group had stopped for lost entries, and neither `status` nor the remedy worked

**How it showed.** With two old disks of three a shard did stop, and said so in its log. `status` said only that no tick was becoming final. And once the right folders were put back, the group elected no leader.

**Cause.** Only a leader could find that it was behind the world. `status` showed a group's complaints only if it had no leader. And that leader's election had given the third disk a later term, so the right logs now looked the worse.

**Fix.** With the marks of [bug 22](bug-22-most-disks-are-old.md) such a group stops before it writes anything. For the cases in which it is still a leader that finds out, `status` now shows its complaint.

**Tests.** A case in `the_cause_is_named_first`. `a_group_with_two_rewound_disks_of_three_stops_and_loses_nothing_once_they_are_put_right` follows the remedy. **Cost.** None.

**Review.** The case in `the_cause_is_named_first` fails without the fix, and so does the test of the remedy without the marks.
