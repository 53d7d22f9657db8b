# What a stolen key can still do

**Problem.** P11 says that each part may say only what it needs to. An independent review held SECURITY.md's table against that (J24, J26), and found keys that can do more.

Each open bug here has a test in `crates/log` that is expected to fail, but for the sim node's.

## Mended

A sim node, a director or an archive could move the venue's clock forward, by any amount, with one question about the time. They had that say because timekeepers that all restart may set the clock earlier than a survivor has it.
Gates never had it, and fall back or start again instead. Now that holds for every part but a replica. The test is `any_part_may_ask_the_time_but_only_a_replica_can_move_the_clock`.

It costs something only if every replica of every group restarts, with wall clocks that are behind, while other parts run on. Those then [end within seconds](bugs/bug-tc2-a-gate-keeps-a-later-clock.md), and are started again.

## Mended: one part's word for stored history, or for a checkpoint

An archive could make the log drop ticks that were not stored. A director could log a checkpoint that it had made up, from which lanes could not start, and false digests with it. A faulty machine could do either.

**The rule.** The control group's leader holds such a proposal back, and asks the other parts of that kind what they have worked out for the same tick. It logs the proposal once one of them gives the same SHA-256.
One part's word counts alone only when all the others have been asked for 5 s, and none has answered at all. "I do not know yet" is an answer. So a thief must also silence both other parts, which a key cannot do.
No stored type changes, as the rule is only in what a leader proposes (`control/confirmations.rs`).

Every director works out every checkpoint anyway. For history, a second archive now *follows* the writer. It reads the same ticks from the log, in step with the show, and stores them when it is asked about them.
It then finds the files there and uploads nothing. If they are not there it writes them, so a false claim leaves no hole and holds nothing up.

| Other options | |
|---|---|
| A second archive looks whether the files are there | Idle ticks have no file. So the thief calls any ticks idle, and only the shards' logs can say otherwise |
| The control group checks that claim | It does not see inputs. It could refuse only a gap of over a minute |
| A second mark, that only cuts the log | It had been the one to build. But honest archives go on from the first mark, so a false one still leaves a hole. The log then keeps the ticks, nothing stores them, and its disks fill |
| Two archives write side by side | Both upload whenever an upload takes longer than the gap between them. History could not catch up over a link that carries under twice the show |
| A follower that reads a segment only once it is claimed | Simpler. But it takes 2 s of a full house's inputs from each shard in one burst |
| All directors propose, and two equal proposals count | Which checkpoint a director proposes, and with how many digests, depends on timing. It would also send the venue and the rules' code three times |
| Always two words | A show with one director left would wait after a minute, and a shared store with one archive left would stop after 32 s. Both go on today |
| The archives tell the control group what they have synced | They sync what a director describes, and cannot check a digest or a show's state |

None of those was built.

**Tests.** `the_log_takes_no_tick_to_be_stored_on_the_word_of_one_archive_of_three` and `the_log_keeps_no_checkpoint_that_one_director_has_made_up`. The archives' rig now uses the leader's own rule:
`history_stays_whole_and_goes_on_though_one_archive_claims_ticks_that_it_has_not_stored`. For the last part that is left, `the_last_director_that_is_left_has_its_checkpoints_logged_after_five_seconds` and `the_last_archive_that_is_left_goes_on_filling_a_shared_store`.

**Cost,** by construction. None of it has been measured at a full house.

- Shards send every input to two archives, where it was one, and both pack it. A shared store gets no more uploads of segments, but about twice the listings and reads.
- The log learns that ticks are stored about 0.5 s later, and 2 s more once after an archive has died. Files reach the store as soon as before.
- A checkpoint is logged one round trip later, and each director and the leader hash it once.
- When only one director or archive is left, its first proposal waits 5 s, and again after each election.
- If the only other one answers but cannot confirm, as a director that hears no lane or an archive that cannot reach the store, nothing is logged. That takes two faults. History then stops after 32 s, and the show after a minute without a checkpoint. Those two [now stay silent](bugs/bug-bk1-bk4-a-part-that-cannot-check.md).

**Left.**

- While both other directors, or both other archives, are dead, or cut from the control group's leader, from every sim node or from a shared store, one key is still enough.
- Nothing tells an operator that two words differed. The honest ones go on without the third.
- A director can call a true checkpoint synced too early. The log still keeps every tick that is not stored, and archives can compute the bodies again from the store.
- A director can still announce false ticks to gates. To wait for a second announcement would put the slower of two directors in every tick's path.
- A thief who has an archive's whole machine can delete a shared store. With its key alone, it can offer files to the other copies.

## Open: a gate acts for its players, and a sim node can stop finality

- A gate stamps and forwards inputs. Only a signature on each input would keep it from making some up: 1.2 million checks a second, and a new protocol.
  To limit it to the players who have come to it, a shard would need proof of each gate that a player turns to. That is either a ticket's check or a word from the control group, before the first input after each change of gate. Both are in an input's path just when a gate has failed, so neither was built.
- A wrong result stops finality by design, since nothing says which of two machines is right. Provisional scenes cannot be checked at all.
- A gate's key can still fill disks that cannot hold [80 s of four times the honest peak](bugs/bug-64-a-flooded-log.md). A lower quota would refuse what players are allowed to send.

**An idea for the first of those, not built.** A gate already waits for the control group's word before a player's first input, to learn their body. That word could carry a tag for the gate, the body and its epoch, which shards check.
But a resume would then have to show its ticket, which is 13,000 signatures when a zone is lost, and each replica of a shard would have to be shown each tag, again after every restart.
