# Waking for answers

## The problem

At a full house a typical answer takes 26 ms, where [the limit](the-way-of-an-input.md#the-path) is 10. We put 6 of those down to an answer's wait at its gate: for its thread's next look, and then for a frame, until 32 ms after the input came.
The report could not tell the two apart. But the slowest answer of a round reached its thread after 25.7 ms at the median, which is three looks exactly. So answers were waiting for looks.

## What each wait is worth

840 players with the lines of `peak.toml` and 30 inputs a second, on three gates of one thread and one shard, with 1 ms between machines and the log's files in memory. The four runs were played **at the same time** on 16 cores, in the dev profile.
The computer was full of other work, and all four were void as the bots fell behind ([extracts](../benchmarks/runs/input-twins.json)). Two earlier tries collapsed, as the computer was starved. So trust the medians and the packets, and not the tails.

| A thread is woken | An answer waits for a frame until, ms | Answers: p50, p99 | Packets to a player | Gates' cores |
|---|---|---|---|---|
| **Only for late answers** | **32** | 28.1, 57.5 | 53.2 | 0.925 |
| For all | 32 | 26.1, 55.9 | 53.1 | 0.933 |
| Only for late answers | It does not | 23.3, 55.5 | 62.6 | 0.973 |
| For all | 40 | 30.1, 56.3 | 48.1 | 0.919 |

- **A wake buys 2 ms for 1% of the gates' time,** and no packet.
- **The wait for a frame is 4.8 ms for 5%,** and ten packets a second. That is twice the price for each millisecond, and the cores went to [a twin for every input](a-twin-for-every-input.md).
- **Neither moves the 99th percentile.** The wait for a frame is already bounded by the input's age, and a thread was already woken for late answers. The tail is stalls and syncs.

## Tried at a full house, and taken out

The commit "Wake a gate's thread for its home shard's answers" woke a thread for any message with 32 answers or more, and so four times in a tick. A gate's threads then had 1,147 wakes a second, where they had had 785.
That build had other twins too, and slower processors, so what the wakes cost there is not known by itself. But it had 578 players a core, against a floor of 700, and the wakes do nothing for any guard. So both waits are as they were.

If cores come free, the wake is the first thing to buy, and the wait for a frame the second.

## What was not built

| | Why not |
|---|---|
| A batch leaves as soon as every thread has looked | It saves up to 1.5 ms, and then waits for the same entry. [Batches that left 2 ms sooner](the-way-of-an-input.md#what-was-tried-and-is-not-kept) gained nothing |
| A late thread's inputs leave at once | The same |
| More looks and entries in a tick | [Measured before](the-way-of-an-input.md#what-was-tried-and-is-not-kept): 2 ms for 13% more packets between machines |
