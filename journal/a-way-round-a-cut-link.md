# A way round a cut link, for a shard

## The problem

A gate whose link with a shard's leader was cut got no answers until the lead moved, which took 0.7 s. If each replica was cut from another gate, no move helped ([bug 155](bugs/bug-155-a-third-cut-and-the-leader-stays.md)).
The rule for moving had grown three exceptions and a memory of a minute, and a gate that lied could force an election every 3 s.

Since [gates send every batch to every replica](a-twin-for-the-leader.md), the followers already have what the leader lacks. What was missing was a way to know that it does.

## What was built

`log::shard::detours`. Each direction is found out by whoever can know.

| Cut | Who knows | Then |
|---|---|---|
| Gate to leader | Followers tell the leader every 50 ms when they last heard each gate. It compares that with its own times | It asks one follower to pass on that gate's batches and reports, beginning with those that it has missed. It sends its answers through the followers too |
| Leader to gate | A gate that has had no answer straight from the leader for 40 ms says so, beside its next batches | If the gate still says so 20 ms after answers have left, the leader sends them through the followers too |

Only what comes straight from a gate is passed on, so there is one hop at most. The leader queues it under that gate's name, and with its quotas. A follower passes on no more than 600,000 inputs a second for a gate, since they share a link with its votes.
Answers are copied only as they leave, after their mark. Both ways end by themselves once the link is back: the inputs' within 120 ms, and the answers' within 600.

## The options

These were weighed by reasoning, and only the first was built.

| | Why not |
|---|---|
| **The leader compares, and asks one follower** | Kept |
| A follower passes on what its log does not come to hold | A partner's copies get the same inputs into the log, so it would pass nothing on, and the gate would have no answers. And a leader that is merely slow would be sent everything three times |
| A follower passes on what a gate sends again | The same doubling for a slow leader |
| Only the gate asks, when it has no answers | A gate whose players hold a key down sends only reports, which have no answer. Their intents would lapse |
| The leader tells the followers whom it hears | One hop sooner, but both followers would pass on, or all four |
| Answers go back only by the follower that brought the inputs | Its own link to the gate may work one way only |

## What it costs

While all links are sound: one short message from each follower every 50 ms, in place of the list of callers that it sent as often, and one look-up for each batch. Hails and their replies are gone.
While a link is cut, the leader sends that gate's answers once for each replica.

With each of three replicas cut from another of three gates for 5 s, one way, the other and both, twelve simulated shows had no refused input, no lapse, no change of gate or of leader, and no answer over 400 ms with its line's round trip of up to 200.

## What is left

- A link that is slow, and not cut, is not gone round. The leader still hears the gate, only late.
- A gate that can reach only a follower which is itself cut from the leader would need two hops.
