# Bug 219: `change` failed half way on a cluster of one gate, and then said that all was done

**How it showed.** While switching a broadcast off. The second half was found by reading.

**Cause.** New settings restart each part in turn, and a restart is refused if no other part can take over. That came to light only after every machine had the new file.
The next `change` compared files alone, and so said that the cluster was as its file says, while parts ran by the old one. A command that was killed among its restarts left the same.

**Fix.** The plan puts the question beforehand, for each restart, with the rule that `operate restart` uses. If any would be refused, the change takes a switch, and says why.

| Option | |
|---|---|
| Refuse at the outset | Leaves a small venue no way to change a setting |
| Restart the gate regardless | Ticks go on, but nobody can play, and "no stop" would be untrue. An only sim node would stop them anyway |
| Take a switch | Chosen. It exists, asks first, and measures its stop |

A supervisor also remembers which of its parts have not started since their settings changed, and at which addresses they still are. The next `change` restarts those.

**Test.** `change::plan::tests`, and `a_part_has_its_first_post_through_any_changes_until_it_starts_again`.
Both halves were also played four times on three supervisors with 40 players: a command killed at its fifth restart, and a new `capacity` with one gate. History held every accepted input once. Three more tries never got their crowd playing, on [a starved computer](bug-218-staged-for-good.md#runs-after-the-fix).
