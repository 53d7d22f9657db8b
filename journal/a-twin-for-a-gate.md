# A twin for a gate

## The problem

At a full house a tick was announced at 325 ms, and was final at 336, or 375 at p99. It reached the last player at 366, and 538 at worst. Two gates of 48, on bad hosts, were last in three ticks of five.
A partner stepped in 25 ms after it had heard of a tick that the gate had not, or 70 ms after if a thread lacked it. So every shorter stall was the players', and so was the wait for a round, until 422 ms. No stall was shown any provisional state.

## The options

| | The partner sends a tick | Commit |
|---|---|---|
| A | Always | "Try a partner that sends every final tick" |
| A for some | Always, while the gate says that it lags by over 2 ms | "Try sending every final tick only for a gate that lags" |
| **B** | When it has taken a step itself, and word that the gate has is later than usual | Kept |

"Take out the partner that sends every final tick" removes the first two. B has two steps: hearing of a tick, and ending a round with it. It waits for 2.5 times the usual delay of that gate's word, and 2 ms.

`cargo run --example covering 4`: 48 players on six gates, which pay for each packet that they send or read. Each figure is the mean of four shows of 16 s. No tick was late in any row.
In *a full house* gates lose 4 to 52% of their time in short stalls, and their indexers are busy for half of it. In *bad hosts* all lose 9%, and two a third and a half more, in stalls of up to 120 ms.

| Each by itself | A full house: final, p99 | Last player: p50, p99 | Sent twice, % | Packets to a player | Bad hosts: final, p99 | Last player, p99 | Sent twice, % | Packets |
|---|---|---|---|---|---|---|---|---|
| Before | 336 | 338, 391 | 0.9 | 51.0 | 349 | 357 | 6.0 | 49.0 |
| Two steps, with 25 and 50 ms, and provisional state | 337 | 338, 387 | 1.8 | 51.3 | 351 | 365 | 4.0 | 48.9 |
| That, and a round for a final tick that has waited a tick | 337 | 338, 386 | 1.7 | 51.4 | 351 | 363 | 4.0 | 48.9 |
| A | 334 | 329, 352 | 95.7 | **78.3** | 330 | 337 | 87.9 | **73.9** |
| A for some | 334 | 329, 358 | 30.0 | 59.7 | 334 | 349 | 13.1 | 51.7 |
| B, at the second step only | 337 | 338, 385 | 8.4 | 53.4 | 350 | 362 | 9.6 | 50.7 |
| B, always after 5 ms | 334 | 332, 359 | 31.4 | 60.5 | 331 | 352 | 11.3 | 51.3 |
| B, as first built | 335 | 336, 383 | 12.7 | 54.8 | 337 | 356 | 10.1 | 50.8 |
| **B, as kept** | 335 | 337, 386 | 11.9 | 54.2 | 337 | 355 | 8.7 | 50.3 |

The rows from A on include the two before them. Differences of under about 5 ms are chance.

| Other weather, before and with B | Late ticks | Final, p99 | Last player, p99 | Packets to a player | Heartbeats of a gate |
|---|---|---|---|---|---|
| Calm | 0, 0 | 321, 321 | 321, 321 | 46.1, 46.1 | 136, 270 |
| Two gates stall now and then | 0, 0 | 333, 329 | 346, 331 | 49.0, 50.5 | 137, 295 |
| Noisy neighbours | 0, 0 | 354, 346 | 367, 357 | 53.0, 54.4 | 144, 296 |
| All lose a tenth, in long stalls | 7, 4 | 383, 374 | 390, 383 | 56.4, 57.3 | 148, 291 |
| Gates are over 60% busy | 0, 0 | 343, 343 | 398, 403 | 50.4, 50.9 | 150, 277 |

## Why B

**A is the quickest, and cannot be had.** It takes half as many packets again. Its 84 kbit/s would leave a player's own gate 197, which [does not hold a full crowd](the-far-crowd-with-room.md#a-gate-that-is-covered-throughout).
And a released client keeps a partner until that has sent no frame for 400 ms, so it would never take another. That last is from reading the client.

A for some, and a fixed 5 ms, have most of A's gain at the last player for a third of its cost. But they cover a bad gate's players nearly throughout, with both of those troubles, and A for some misses a first stall. They gain 25 ms of the 110 that are left before the limit of 500.
The limit of 400 goes by hearing, and there B is nearly as good. **If the last player's age comes to matter, lower the most that B waits at the second step.**

Hearing is the step that pays. Without it B gains nothing, so there are two heartbeats in a tick and not one.

**Low budgets keep the longer waits.** While a partner covers, the own gate of a player at 100 kbit has 48. So there are two runs of ticks for each gate, by one rule. A tick that is unsent at 455 ms is still covered too, as a round may pass over a player who has no room.
We had hoped for one kind of progress in a heartbeat. There are still three, and the quickest thread's.

## Provisional state

A partner's frame now holds the player's own provisional scene, when its bucket has room for that and all the final ticks that are due. The final scene is written against it, so by arithmetic it adds about 100 bytes, and no packet.

Such a scene names the last input that it has had, and a record holds only the low bits of that number. A partner may not have had an input of the player's for an hour. So it sends none until it has had one, and then follows the count in the records.

## On real processes

`stalling-gates.toml`, seed 8102, one run each of a development build, on a computer that was full of other work. Stalls do not follow the seed.

| | Late ticks | Final, p99 | Last player: p99, worst | Guards missed | Gates' cores |
|---|---|---|---|---|---|
| [Before](../benchmarks/runs/twin/stalling-gates-before.json) | 3 | 325 | 399, 452 | Inputs show, the 30 nearest, the next 200 | 0.78 |
| [The first try](../benchmarks/runs/twin/stalling-gates-first-try.json), void | 2 | 322 | **455, 788** | An input is missing, the worst final age | 0.93 |
| [With the next section's fix](../benchmarks/runs/twin/stalling-gates-twin.json) | 0 | 322 | 333, 387 | The next 200: 98.8% | 1.03 |

The cores are not comparable, as the computer's load differed, but they do not show that B is cheap. With 80 players a gate, heartbeats are much of its work.

Four more runs were void, as their bots were starved for up to 9 s: `bad-hosts` [before](../benchmarks/runs/twin/bad-hosts-before-void.json) and [after](../benchmarks/runs/twin/bad-hosts-twin-void.json), [`noisy-neighbours`](../benchmarks/runs/twin/noisy-neighbours-twin-void.json) and [another seed](../benchmarks/runs/twin/stalling-gates-twin-void.json) of this one.
They had 124 to 670 late ticks, and say nothing of either design.

## What failed

- **Provisional state starved final ticks.** It went whenever there was room for it and one final tick, which costs more than a tick's income. A partner that was two ticks behind never again saved up enough to catch up.
  We found that by reading, after the 788 ms above and a tick of 517 ms in the simulator. Neither came again.
- **Learning only from words that came late.** A gate that is always the earlier one then taught its partner nothing, and got the longest wait.
- **A round for any final tick that had waited a tick.** When provisional views are late it ran just before theirs, and delayed them by 12 ms. Only a tick that has itself come late has one now.
  It gains nothing that the table can show: those shows have few such ticks. A test has one sent at 372 ms, and not with the round after 377.

## Not done

- A partner sends none of the next 200. Its share has no room for them.
- A gate tells of its slowest thread, so one stalled thread has all of its players covered.
- The own gate leaves room for 50 ms after each covered tick, which is more than the partner spends. What that costs the whole crowd at a full house is not measured.
