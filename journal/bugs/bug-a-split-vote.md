# `change` split its own vote when a machine died

**Found by** a test of [the fix for a machine that dies after the vote](bug-a-machine-dies-after-the-vote.md), which killed one just as the vote began.

**How it showed.** In about one run of four, on a busy computer, the change stayed undecided. The log was halted for as long as the machine was dead.

**Cause.** The command's threads that hold each machine had missed the dead one, and told the others to give up, while its main thread asked them to vote to go. One did each, so the dead machine had the deciding vote.

**Fix.** The command does one or the other. Once it has begun the vote, a machine's loss has nobody give up.

**Test.** `a_command_that_has_begun_the_vote_tells_nobody_to_give_up`.

## A voter that gives up by itself

That left a voter that restarts, or hears nothing from the command for 2 s. It voted to go back, another voted to go, and the log stayed halted until a dead third was back, against P7.

**Cause.** Both outcomes could be proposed in the one round. With one vote each way, either may already have a majority with the dead voter, so no rule lets the two go on.

| Option | |
|---|---|
| A voter that gives up abstains, and a majority of abstentions means back | The same split: the dead one may have abstained, or voted to go |
| Log the outcome in the control group | The group would have to run on while its disks are read, which is a redesign of the whole switch |
| Paxos, with messages between supervisors | They have no way to authenticate an order from each other |
| **Paxos, in which voters only read each other's ballots** | Chosen. `/ballot` exists, and its server is authenticated |

**Fix.** Round 0 is the command's, and only for going. To give up is to enter round 1. The voters lead the rounds in turn. A leader that reads a majority in its round votes as the latest earlier vote among them, or else to go back, and the others copy that vote.
A round that has had a majority for half a second times its number gives way to the next. A ballot of an earlier release, which may have voted to go back, is counted as before and joins no round.

**The model** has the real `Ballot`. It checks that one outcome is chosen, and that from every state any majority settles it. Three planted mistakes are found.

| Voters | Rounds | With | States |
|---|---|---|---|
| 3 | 2 | Two more machines, all steps, and a lost disk | 592,456 |
| 3 | 3 | Answers of any age | 36,828 |
| 3 | 4 | Answers of any age (run by hand) | 818,564 |
| 5 | 3 | Fresh answers (run by hand) | 692,803 |
| 5 | None, but what each state would come to is checked | Two more machines, all steps, and a lost disk (run by hand) | 4,165,298 |

Five voters with both rounds and all steps did not end in seven minutes.

**Tests.** `two_voters_decide_without_a_dead_third_though_one_has_given_up_by_itself`, and on real processes `a_switch_is_decided_without_a_dead_voter_though_another_has_restarted`.

**Cost.** None for a vote that goes as planned. When the command dies after all are ready, the outcome takes one more sync on each voter and about three more polls of 100 ms, or a second more if the first voter is dead. That is by reading, and was not timed.
The supervisors that vote are those of the running program, so a switch from an earlier release can still split.
