# Who keeps a mark

**Problem.** While no shard's disk could be reached, a call was confirmed on the control group's disks alone, so that an operator could still ban. If those then all went back, it was lost and nothing was said.
Reading every message that leaves a replica showed more with no mark: reads and refusals, the cue sheet with performers' verdicts, `Endings`, `People`, and the shard's fence that a welcome passes on.

| Option | |
|---|---|
| Confirm nothing without a shard | Safe, but an operator gets no certain answer just when things are worst |
| Archives keep every mark | A sync on every archive for every join, beside the checkpoints |
| Archives keep bare marks | A stolen archive's key could stop the control group |
| **Archives keep a receipt, when a reply is 50 ms overdue** | Chosen. It costs nothing while the shards are well, and a restarted group already weighs the archives' receipts |

The list of what waits is now the other way round: all that goes to a gate or a director waits, unless it is named. Sanctions and the cluster state are named, as they put a call in force.
The cue sheet travels in an update of its own, so that a new assignment does not wait with it. A read waits for the last entry with a call, a session or a cue, so an idle console no longer costs the shards a sync.
The 500 ms after which the group answered alone is gone, and three copies of the rule for raising a mark are one.

**With no disk at all** the log says `Unconfirmed`, and the director goes on asking. An action then gets 503 and "in force, but not confirmed". 202 was the first idea, but most programs take any 2xx for a confirmation.
A read gets 203, as a steward must be able to find whom to ban.

**The model** (`log::tests::model::marks`) has one log whose disks may all go back, one keeper of another group and one in reserve, two entries, three terms, crashes, and one request that arrives at any time.
In each of its 124,589 states, an entry that was told and lost leaves a mark that the log lacks, and a sound log is never contradicted. It finds three planted flaws, the old rule among them.
A fourth was a wrong guess: counting a mark that the log lacks breaks nothing there, as that very mark shows a loss. It matters for a copy's disk, which this model does not have.
With three keepers in the other group the search had not ended after a minute, and was stopped. One disk is enough for an overdue reply, so one is the weakest case.
It does not show that the keeper is heard before the group goes on: one that is away stops the group when it is back, as before.

**Cost.** A seal's path is unchanged. A cue and the welcome of a takeover each wait for one more sync. That has not been timed.

**Review of that,** on real processes, by an independent check. Each of these held, and is now a story of the audit:

- One archive alone had a ban's mark, and all three control disks went back. `upgrade` refused and the group stopped, also when that archive came only after the group had gone on.
- Archives kept marks through elections and three upgrades. The guess was that a mark of an old generation, with its higher term, would block the next. It did not.
- With no keeper, actions got 503, reads 203, and a performer no verdict. A retry with the same key was confirmed when one archive woke, and is in history once.

One guess of the check's was wrong: that a player who is banned meanwhile is told so at once. They have no more inputs accepted, but `Banned` waits for the mark too.
