# `change` split its own vote when a machine died

**Found by** a test of [the fix for a machine that dies after the vote](bug-a-machine-dies-after-the-vote.md), which killed one just as the vote began.

**How it showed.** In about one run of four, on a busy computer, the change stayed undecided. The log was halted for as long as the machine was dead.

**Cause.** The command's threads that hold each machine had missed the dead one, and told the others to give up, while its main thread asked them to vote to go. One did each, so the dead machine had the deciding vote.

**Fix.** The command does one or the other. Once it has begun the vote, a machine's loss has nobody give up.

**Test.** `a_command_that_has_begun_the_vote_tells_nobody_to_give_up`.

**What is left.** A voter that hears nothing from the command for 2 s still gives up by itself. With another one dead, that can split the vote.
The log then stays halted until the dead one is back, against P7. `two_voters_decide_without_a_dead_third_though_one_has_given_up_by_itself` is expected to fail.

**Cost.** None.
