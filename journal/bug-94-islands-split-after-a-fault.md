# Bug 94: islands are left split after a fault (open)

**How it showed.** In `chaos.toml` with 400 nodes, 91.5% of bodies were on one node with their island, against 95. It fell to 25% for some seconds after a log leader was paused.

**What we found.** The planner is not at fault: on that crowd, with 400 nodes, it kept 100% whole for 20 s in six seeds. But no plan is made while the log or the leading director recovers, and the next takes
a third of a second more to hold. After 2 s without plans the share is 88% in the following second. That is shorter than what was seen, and the run with 400 nodes has not been traced or repeated.

**Test,** expected to fail: `islands_are_whole_as_soon_as_a_fault_is_over`.
