# A deputy for each owner

## The problem

Only a lot's owner ran its provisional lane, and a gate waits for the slowest lot until 50 ms into a tick. At a full house the slowest pass was done after 20 ms, after 50 at p99, and 105 at worst.
Sim machines were 80% idle, but their packets are dear: each scene goes to each of 48 gates, and all of a machine's packets pass through one thread.

## Options

The commit "Try every design of a twin for owners, behind switches" has those down to the packet that is shared. "Give each owner a deputy, and send two scenes in one packet" removes the losers.
The *deputy* is a lot's first understudy. Each row is one run of the scale model, of 360 ticks, with only that change:

    scale-model --players 720 --lot 60 --gates 48 --nodes 75 --sim-machines 15 --work-percent 0 --pass-ms 7 --step-us 4000 --packet-us 33 --settle 4 --seconds 12

Its first row is near a real full house, which announced at 325.5 ms and had its provisional view at 24.9. Times are in ms.

| | Provisional view: p50, p99 | An input is in a view: p50, p99 | Announced, p50 | Final scenes in: p50, p99 | Writes a second: scenes, all | Busiest sim machine's network |
|---|---|---|---|---|---|---|
| Before | 21.4, 42.2 | 43.8, 70.0 | 324.9 | 336.6, 356.8 | 35,300; 105,000 | 47% |
| A. Both run the pass from previews, and both send | 20.2, 32.1 | 42.0, 63.0 | 327.5 | 338.9, 357.0 | 52,500; 125,500 | 56% |
| B. The deputy sends 4 ms after its pass, unless the owner's word has come | 21.7, 34.1 | 43.7, 67.6 | 326.4 | 338.8, 357.2 | 47,100; 121,100 | 57% |
| B, learning its wait | 23.1, 39.2 | 45.2, 70.0 | 325.3 | 337.1, 356.9 | 37,000; 110,300 | 50% |
| **B, with no previews for the deputy** | 21.5, 36.7 | 44.0, 72.0 | 324.9 | 336.7, 356.8 | 35,400; 105,700 | 48% |
| A for final scenes | 22.7, 49.2 | 46.2, 74.1 | 325.4 | 335.9, 353.5 | 51,300; 122,200 | 56% |
| B for final scenes, after 4 ms | 21.8, 43.8 | 44.4, 70.6 | 325.0 | 336.1, 353.7 | 47,300; 117,800 | 54% |
| **A frame shares a packet with the final scene** | 27.4, 41.8 | 49.3, 71.8 | 324.8 | 335.0, 355.6 | 18,700; 88,300 | 33% |
| Both, with the new [assignment](lanes-that-fell-behind.md) | 26.4, 38.9 | 48.7, 74.3 | 324.5 | 334.6, 355.5 | 19,100; 89,200 | 26% |

That model's stalls are short. `weather 4 "stalls of 120" narrow` has long ones. The slowest lot's frame leaves after:

| ms | p50 | p99 | p99.9 | Worst | Messages a tick |
|---|---|---|---|---|---|
| Before | 17 | 124 | 143 | 176 | 995 |
| A | 17 | 31 | 67 | 117 | 1,066 |
| B, with no previews | 17 | 44 | 72 | 77 | 1,038 |

- **A is the quickest for frames,** but takes a fifth more packets, doubles the previews that shards' leaders make, and delays every final tick by 2.6 ms.
- **B with previews is nearly A.** Both passes end together, and the owner's word leaves behind 48 scenes.
- **Without previews the deputy's pass waits for the seal,** which is about as long as that word takes. It costs the log nothing, and its inputs are newer than the owner's.
- **Final scenes keep the director's word.** A director already tells an understudy when a tick is final without its owner. Either twin gains 3 ms at p99, for a third to a half more scenes.
- **A shared packet** makes the view 6 ms later. But a round waits for the final tick anyway: at a full house its view was ready at 24.9 ms, and it began at 30.7. A frame waits until 28 ms at most, and not at all where seals are usually later.

The deputy that was kept has no previews, and learns its wait, so that one frame in ten is sent twice at most.

## At a full house

One run each, on different sets of machines and with other changes between them. In ms after the tick's start:

| The slowest lot's frame leaves | p50 | p99 | p99.9 |
|---|---|---|---|
| Before | 20.1 | 57.5 | 108.1 |
| With deputies and shared packets | 23.3 | 41.7 | 46.7 |

On the second set sim nodes took 11.1 cores, where the old build took 8.8. A deputy could wait before its pass and not after it, and so run only one in five. By arithmetic that saves four fifths of the cost, and makes a covered frame 5 to 10 ms later. It has not been measured.

## How it stays right

- **The word is the scene itself,** sent to the other node after all the gates. So either can code its next scene against the last that the gates had, whoever sent it. One a second stands alone, for a deputy that is new.
- **An owner that wakes** finds its deputy's word, and drops its stale frame.
- **P6.** A gate takes provisional scenes only from the owner and the deputy of the latest assignment, and the first for each tick.
- **No input is undone.** When the sender changes, a gate compares each body's last input. One that would go back stays as it was, for a window at most.
- **A deputy takes only a worker that is idle:** its node owns no lot with bodies, and the venue is not overloaded. So a cluster with as many lots as nodes has none.
- **A new owner** codes its first final scene against its predecessor's. It used to send every gate the last 15 ticks, the first of them whole.

## Wrong guesses

- **A fixed wait.** On machines that are short of packets every word is late, so every frame went twice. An owner that is catching up also holds its frames, and its deputy at first did not.
- **Learning from the last frame only.** A word that was over a frame late taught nothing, just when it mattered.

## From the seal to the gates: not built

At a full house the last shard had sealed at 315.1 ms, a lot's first lane had stepped at 319.2, the slowest lot's second at 322.6, and a director announced at 324.5.

| Option | |
|---|---|
| Gates compare lanes' results themselves | It saves a hop of 1.5 ms, and needs a second lane's word at every gate: 17,000 more packets a second. A for final scenes is that traffic, and made announcements later |
| Lanes step a seal while its mark is saved, and directors wait for the mark | About 3.5 ms by arithmetic. But a final lane would then have to undo a tick whose seal was lost, and reports would have to name their entries. That changes recovery, and needs the model checker first |
