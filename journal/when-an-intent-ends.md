# When an intent ends

## A player who vanishes

An intent held until the next input, so a body ran on for 90 s after its tab was closed. It must stop within 2 s of the last packet at any gate, and not while any gate hears.

| Option | Why not |
|---|---|
| The world lets an intent expire after 60 ticks | Clients would have to repeat inputs to stand by them, and a ping would not count. |
| The gate sends a stop for its silent player | It cannot know that another gate hears them, and a dead gate sends nothing. |
| The control group decides, from the gates' roll calls | One leader would hear of every player five times a second, and a gate that is cut off from it alone would stop its players. |
| **Gates tell the shards, and the shard logs an input of its own** | Chosen. |

A lapse is an input with number 0, so lanes, rollback, the archive and replay needed no change. It goes in the oldest open tick. A later tick would let an input that is
still inside its window be applied *before* the lapse, and lost to it. Reports go to all replicas, as a quiet gate would not notice a new leader: by arithmetic, about 3 MB/s at a full house.

The same reports mended another fault. A gate that was cut off from the control group for 90 s went on serving, and its players were shown out. Now the control group asks the shard first.

## Inputs from before an outage

Shards accept inputs up to 4 s past their last seal, and a restart of the schedule puts those ticks in the future. After 4 s without the control group, 394 to 836 inputs
in each of eight simulated shows were applied after a newer one, and could undo a stop.

| Option | Why not |
|---|---|
| Accept less far ahead | A far player needs 30 ticks, so a second of them would remain. |
| Restart the schedule 4 s in the past | The venue would come back 120 ticks late. |
| Void them | They were acknowledged. |
| **The highest number holds** | Chosen. One comparison in the step, and it covers any other way in which inputs get out of order. |

An old jump still happens, at its tick. The audit's model of which input holds changed with the rule.

Two more things kept inputs from being accepted after an outage. Answers were forgotten by the count of seals, so five minutes' refusals filled a ledger, and 18% of inputs were
accepted for the next minute: now the leader logs the time that it waits. And a client's backlog used up its allowance at the gate, oldest first: now the last 30 tokens are for inputs that are in their window.

## A replica that forgot too soon

A closed account was forgotten by comparing it with an old summary, which a restarted replica lacks, and a refusal that was in flight could open it again as if the body had never left.
Now an account is forgotten by its own age, which the base holds, and whatever opens one looks whether the body has left. The shard's search compares every restarted replica with the leader.

Our first version of ageing without seals had a fault of its own, which that search found at its 64th seed: after a long wait an account was forgotten while its last
inputs were still served from memory, and a lane's pull missed them.

## Lapses in detail

Five times a second each gate tells every replica of a shard whose packets it has had, and how long ago. When no gate has heard a player for 1.9 s,
and their body may be trying to move, the leader logs a **lapse** in the oldest open tick: an input with number 0, which sets the pace and the stance to 0.
So final state stays a function of the log, and a gate that dies stops its players' bodies by saying nothing.

A report also says when it was made. What it has waited in a queue is taken off, unless every other report meets that queue too.

A gate repeats itself until the lapse's tick is final. So a leader that has many ticks to seal, as after a lost majority, can put each lapse in the tick in which it fell due. If it has restarted or been paused, it first listens for half a second. After a mere change of leader it listens for one report.

A player who resumes, stands by or waits at their partner has no seat there, and is named to every shard. If over 64 on one of a gate's threads may be newcomers, each is named every 0.8 s, and only if they have been heard again.
Of those with no seat who have fallen silent, a thread repeats only the first 64.

If no gate knows of the session that gave an intent, that session's last input counts as its last packet. That is so after a power cut, and when another session has taken
the body over. An input that was accepted for a later tick is still applied there, and gets a lapse of its own.
