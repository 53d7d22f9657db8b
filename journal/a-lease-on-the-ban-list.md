# A lease on the ban list

## The problem

A ban must hold at every gate within a second. [The audit](runs/audit.md#a-gate-that-missed-a-ban) found gates that were cut off, or were waking from a pause, letting a banned
spectator or standby in up to 2.3 s after the ban. The log never hears of either, so only the gate's own copy of the list stood in their way, and a gate took silence for "no news".
The simulator had not seen it: it had no spectators, and did not time a gate that was itself the victim of a fault.

## How a gate knows that its list is current

| | Against |
|---|---|
| It has heard of a final tick, or had a notice, in the last second | What waited in a socket during a pause looks new. Dating it by the tick needs the venue's clock to be right, and a wrong clock may cost only time |
| Any control replica answers a question | A replica that is cut off with the gate answers too |
| The leader answers, after its next commit (Raft's read index) | A log that is waiting commits nothing, so it would need empty entries. Every gate asks the one thread that seals |
| A ban is answered only when every gate has confirmed it | One dead gate would hold up every ban, or there is a time-out, which is a lease again |
| **A quorum read: a majority say where their logs end, and the gate waits until it knows all up to there** | Three small messages and three answers, ten times a second for each gate |

Only the last was built. The lease counts from when the gate asked, on its own clock, and lasts 880 ms: a clock that is ahead falls back by running a tenth slow, which makes that 978.
The clock must go on while the process is paused. That is so for a signal, a cgroup and a busy host, and [a suspend now counts too](bugs/bug-u26-a-lease-outlasts-a-suspend.md).

## Those who are in already

We first meant only to admit nobody. But a banned spectator who is already seated at a gate that hears scenes and not the log would watch for as long as that lasted, and the gate cannot know which of its
players that is. So it serves none of them. That would have been a high price before [partners](partners.md). Now a gate without a lease looks like one that has stalled, and is covered like one.
It still passes inputs on, so none is lost to this.

Tickets are still checked and seats taken meanwhile, and only the welcome waits. Otherwise all who came during an outage would be hung up on as strangers, and would queue again when it ended.

## How it is checked

The simulator now excuses no gate, in any weather, and its steward also bans a gatecrasher who keeps coming to every gate. **That alone could not fail:** with the lease taken out, its 21 random shows still passed, as
none had a gate fail for over a second just after a ban. So there are now 16 shows in which one gate loses the log, is paused, stutters or hears everything 1.5 s late, for 5 s. Without the lease at least seven of them break P11, and
two do if the lease counts from an answer's arrival. Believing a minority is caught by a test of one gate.

`audit/run --safety` (seed 421468) passed with the stricter check: 15 bans, 321 fresh tickets refused, and 3 that a failing gate left unanswered.
