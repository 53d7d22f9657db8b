# Spells of slowness

## The problem

The audit of ae7a669 [failed P7](runs/audit.md): one gate went from 0.35 of a core to a whole one with no more players, and 17 of them had no fresh final state. `chaos` and `gatecrash` had
failed in the same way, with a gate overloaded on a computer that was mostly idle. A profile showed spells of up to 2 s, in one or two gates at a time, in which every function took about three times as long.

We first looked for the cause of the spells, and blamed huge pages. Without them it was worse. A loop that only touches memory, with no code of ours in it, has such spells too: 1.7 times as slow for 1.5 s, while
its arithmetic took 1.25 times as long. So they come from under the virtual machine, and we cannot cure them.

**That was the wrong question.** Three times slower is 1.05 cores, and should have cost a few frames. That gate sent a sixth of them. The rest was ours.

## Making one on purpose

The `slow` fault stops and continues a process, which is not the same. So we preloaded a timer into both gates of a show, which spun on their thread: 3 s at a time, 600 players each, at 15 inputs a second.
With no sound gate, nobody could be relieved. At four times slower, up to half of the inputs were refused and final state was 740 ms old. Timing each part of the gate's turn showed four things that fed on each other:

| | Why it made things worse |
|---|---|
| Frames were thinned only once overload was declared | Until then a late frame held provisional state, the far crowd and up to four final ticks. Three packets made the next round three times as late |
| An answer that missed its frame went alone | When rounds are late, all do. They counted towards a slice's time, so slices shrank to 16 frames, and rounds got later still |
| Reading had at most 4 ms of a turn | Inputs waited behind frames until their ticks were sealed |
| Players who doubted their gate dialled another | And a handshake cost over a millisecond: see [the price of a handshake](the-price-of-a-handshake.md) |

## What a gate does now

It measures how long a round takes, as the middle one of the last two and the one under way, so that one pause changes nothing. Frames follow that at once. Overload is still declared only when it lasts, and thinning
before that is counted against the guards.

| A round takes | Then |
|---|---|
| over 37 ms | One packet for each player, final ticks first |
| over 60 ms | Answers wait for it |
| over 100 ms | It holds the newest three final ticks, and older ones are skipped |
| any time, with packets waiting 8 ms to be read | Slices of frames get 2 ms, against reading's 4 |

An overloaded gate used to serve half of its players in each tick. It now serves all in every second one. That is less code, and a round's length then says whether the full rate would fit, so it no longer has to try.

Both versions side by side on a busy computer, one run; the worst second of each spell:

| Slower by | Inputs accepted, before | After | Age of final state, p99, before | After | Final ticks shown, before | After |
|---|---|---|---|---|---|---|
| 2 | 100% | 100% | 339 ms | 339 | 99% | 100% |
| 3 | 100% | 100% | 397 | 394 | 99% | 98% |
| 4 | 59% | 99.99% | 742 | 422 | 77% | 98% |
| 6 | 0% | 0% | 749 | 746 | 23% | **0%** |

In three earlier runs the old gate also broke down at three times in one, and reached 544 ms in another. Without the cheaper handshake the new one broke down at four times, and its players fared worse than the old one's.
At three times the new gate thinned its frames and the old one did not, so it showed half of the provisional ticks against 96%.

**At six times both fail, and the new one shows less.** Reading alone then takes most of the core. Acknowledgements wait in the queue, so QUIC's probes add to it from both ends. Its players give it up within a second, which is right
if there is another gate to go to. We did not try holding QUIC's timers while packets are unread, nor asking players to send fewer.

`cargo test -p quayside-cluster --lib gate::tests::overload` has the same in simulated time. Three of its tests fail on the old gate.

## More gates

Before all this we gave small shows on one computer twice as many gates. `chaos` went from two passes in five to three, and `gatecrash` from three to one, with bots that stood still for seconds.
With the changes above and as many gates, five new seeds each gave four passes of `chaos` and four of `gatecrash`, and no run was void. In both failures all three replicas, their disk and the bots stalled
together, for about 100 ms, and one tick was late. We kept the gates, and have still not shown that they help.
