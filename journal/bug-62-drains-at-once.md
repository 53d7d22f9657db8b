# Bug 62: three drains at once took out every gate

**How it showed.** Each of three `operate drain`s saw two other gates that were ready. `operate restart` checked nothing, so it could also take a group's majority (bug 45).

**Cause.** The check came before the act, and nothing told one operator of another.

**Fix.** `operate` first *claims* the part at its monitor, which then shows `going` in its status, and only then counts the others that are not going. Of any two operators, at least one sees the other's claim.
One who finds too few lets go, and tries again after a random wait. That needs no log, which may be what is to be mended. A claim runs out after 30 s.
A restart is refused for the last gate, sim node or director that is ready, and for a replica without which its group has no majority that can vote.

**Test.** `drains_and_restarts_that_would_stop_the_show_are_refused_also_when_they_come_at_once`.

**Cost.** Two new signed calls, `/claim` and `/release`, and a field in a part's status. A cluster's only gate can no longer be restarted by `operate`. SIGTERM, and a POST straight to `/drain` or `/leave`, are not checked.

**Review.** A reviewer drained all three gates at once, three times. Each time two were drained and one was refused.
