# A way round a cut link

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

## The control group

Gates, directors and archives send some things to its leader alone, and proposals have no answer. So the followers have nothing to pass on, and the caller has to find out.

**What was built** (`cluster::detour`, `log::control::detours`). A caller hails a leader that has answered it nothing for 150 ms. A gate never needs to while its link is sound, as it asks every replica about bans ten times a second.
After two hails in vain it also hails one follower, as cut off, and copies to that one what it sends the leader. The follower passes those on, and the leader copies its replies back the same way, after their mark.
The hail itself goes through to the leader and back, so a follower is kept only while the whole way works. The leader's first direct answer ends it. A follower passes on 1 MB a second for a gate at most.

| Other options, none built | Why not |
|---|---|
| Every call goes to every replica, and followers always pass it on | Three times the plans and rolls at a sound leader |
| A follower passes on whatever it is sent for the leader | Rolls, calls and repeated joins already go to all, so the same |
| The leader compares lists of callers, as a shard's does | It finds only one direction, and callers would still have to be told to copy |
| The caller takes the follower that answers for its leader | It would stay with it after the cut, and after any election |

**Two mistakes, found by reading the first draft.** The leader answered a hail that had been passed on directly as well. If only the way to the leader is cut, that answer arrives, and ends the detour. And a gate's questions about bans were passed on, with the same effect.

**Deleted:** the lists of callers, their minute's memory, four of the rules for a hand-over, and the hails to shards and followers. No gate can now cause an election.

**Cost.** Each director and archive hails the leader under seven times a second, where the leading director hailed every replica as often. A cut is found after 250 ms at most, and each follower that is tried in vain adds 100. Moving the lead took 700.

On real processes, with every packet dropped between the leader and all gates, directors and archives, a newcomer got in after 0.3 s and a call was answered. Checkpoints and history went on, and the lead stayed.

**Tests.** `all_get_in_and_calls_are_answered_though_each_control_replica_is_cut_from_another_gate_and_director`, and `log::tests::detours`. `a_call_is_answered_through_a_follower_that_lags_and_moves_no_lead` is the case that [was left open](bugs/bug-the-lead-went-to-a-lossy-machine.md).
