# Before partners

What was measured, and missed, up to 0b08bf4: with one gate for each player, 230 bodies in view, a crowd that stood still, and bots that were kinder than real
clients. It is kept as it was written. [Known issues](../../docs/known-issues.md) is about the system as it is.

## The promises, and what was measured

The [full wording](../../docs/promises.md). [The reports](rehearsals.md) are kept, bad ones too, with their machines, commits and commands. Of full houses on one computer, and of the gates' cost, only the figures are, in the journal.

| | Promise | Measured |
|---|---|---|
| P1, P2 | An acknowledged input is saved, and applied exactly once, at its tick | Held in a [black-box audit](audit.md) through 20 faults, and through real power cuts (`audit/run`) |
| P3 | An input that misses its 300 ms window is refused, never dropped | Over 99.99% of those in the window are accepted in a full house without faults |
| P4 | Every tick is final within 400 ms | At full house the median is 323 ms. **Missed: 9 of the 45,000 ticks of five runs were late, the worst at 412 ms, and only one run had none** |
| P5, P6, P8 | Final state never changes; each body has one owner; a replay agrees | No mismatch in any run. A full house replays at 5 times real time (`quayside replay`) |
| P7 | Recovery within 2 s | Held in the last three audits; the one before [missed it](audit.md#the-miss-on-ae7a669). At full house no tick was late in the 2 s after any of five machines failed, **but two were 4 s after, which fails this promise** |
| P9 | Overload refuses joins and slows provisional state, never final state | No wrong state in `gatecrash.toml`. A gate that [turns four times slower](../spells-of-slowness.md) keeps final state fresh; **at six times it does not.** That was one run with a throw-away timer; `cargo test -p quayside-cluster --lib gate::tests::overload` has the like in simulated time |
| P10 | A fault may cost time, never a right answer | About 360,000 runs of [simulated shows](../../docs/simulator.md) gave no wrong state (`cargo run --profile hunt --bin hunt -- FIRST END`). Twelve seeds failed otherwise, and were fixed; none of 18,000 did on b3786de |
| P11 | Nobody gets in, or acts, where they do not belong | Held in the audit. The decoders are [fuzzed](../../CONTRIBUTING.md#fuzzing) |

**A full house** is `scenarios/full-house.toml`: 40,000 players with a WebTransport connection each (far ones keep a second), up to 1.2 million inputs a second, and 400 sim
processes on shared machines of 4 cores, taken as they came. The bots ran on their gates' machines. 27 nodes owned bodies, and the pit was cut into up to 19 pieces.
These are all the full houses of d6a0d72, made with [what is now `quayside fleet`](../../docs/fleet.md). Only in the last did the bots give way to their gate, as they now always do.

| Seed | 322 | 323 | 324 | 325, with faults | 326 | 327 | Limit |
|---|---|---|---|---|---|---|---|
| Machines; gates | 100; 60 | 100; 60 | 100; 60 | 100; 60 | 80; 40 | 80; 40 | |
| Verdict | **fail** | **fail** | **fail** | **fail** | **fail** | pass | |
| Worst finality, at the last gate, ms | **404** | **401** | **409** | **435** | **412** | 399 | 400 |
| Late ticks, of 9,000 | **2** | **1** | **1** | **5** | **5** | 0 | 0 |
| Latest announcement, ms | 376 | 365 | 350 | 359 | 367 | 364 | |
| Acknowledgement p99, ms | 39 | 40 | 40 | 40 | 42 | 41 | 50 |
| An input shows, p99, ms | 71 | 74 | 73 | 76 | 84 | 85 | 100 |
| Age of provisional; final state, p99, ms | 47; 373 | 52; 379 | 50; 376 | 50; 378 | 59; 381 | 61; 379 | 100; 450 |
| Most sent to a player in a second, kbit | 298 | 299 | 298 | 298 | 298 | 298 | 300 |
| Players for each server core | 1,440 | 1,360 | 1,330 | 1,350 | 1,450 | 1,470 | |

Every guard held in all six, as [the check judges them](../../docs/checking.md). It excused about 11,500 inputs in each, which were stamped ahead just after a lag ended. Corrections were 2.5 cm at p99, and overlap 5.9.
Every late tick had been announced in time, and one gate took 80 to 120 ms to hear of it. [The journal](../a-full-house.md) has why, what we tried, the earlier runs, how cost grows with players and nodes, and what would break at 200,000.

| Also | Result | Command |
|---|---|---|
| A full house on one 32-core computer, 500 to a connection | Two of three runs passed, and none had a late tick; the third sent two players 304 kbit in a second. 16 server cores: **2,500 players for each** | `quayside rehearse scenarios/full-house.toml --nodes 400 --players-per-connection 500 --out DIR` |
| Faults on another 32-core computer, five seeds each | `churn` passed 5, **`chaos` 4 and `gatecrash` 4.** Each failure was one tick, at 413 and 414 ms, when the whole computer stalled | `quayside rehearse scenarios/NAME.toml --nodes 12 --seed S --out DIR`; 8 nodes for `gatecrash` |
| A rush at the doors | Passed, with 4,173 joins answered in a second | `doors-open.toml`, as a full house |
| Half the house reconnects at once | No late tick; playing again in 1.9 s at p99 | `half-the-house.toml`, likewise, at d19ac91 |
| Two hours, 5,000 players | No late tick in 216,000; live log under 105 MB; 1.4 archived bytes an input. Gates gained up to 6 MB in the first hour and 1 MB in the second. Two guards were just missed | `long-night.toml`, at b5dfb76 |
| Players for a gate's core at the peak, against the baseline | 1,520 with a connection each, from 1,090, where we aimed at 2,000; 7,400 on shared ones, from 3,570 | `peak.toml`'s crowd at 8,000 players with `--gates 8`, and at 16,000 with `--gates 5 --players-per-connection 200`, at 509867d |
| The step, for 8,000 and 20,000 bodies | 0.7 and 2.1 ms on a busy computer, over 40 times as fast as [Rapier 3D](../../benchmarks/rapier/README.md). Its crowd is [held to recordings of real people](../../docs/crowd.md) | `quayside bench step --bodies N`, under an earlier version of the rules |

## Where it falls short

- **We have not had three full houses in a row without a late tick.** A gate is one thread. When the host stops its core, or its machine turns slow, for 80 ms, the tick is late. We made the log, the lanes and the
  directors survive that, and [found no way](../a-full-house.md#the-third-attempt) to do so for a gate that would help its players. We have not run on machines of our own.
- A gate that stalls also gets inputs to the log too late, though they came in time. A path that stalls can bunch a second's traffic past 300 kbit: [one earlier run](../a-full-house.md#the-third-attempt) had 368.
- After 20 s with no final tick (no director, no sim node, an alarm, lasting overload), or 20 minutes with no checkpoint kept, the venue waits. It then restarts its schedule though no majority was lost. **That departs from P4,** and the check fails such a run.
- The last audit on real machines [failed one guard](audit.md#the-miss-on-b3786de): acknowledgements took 50.9 ms at p99. It had not taken off the round trip; without that they took at most 49.8.
- A gate that is [hardly run at all](../a-starved-gate.md) leaves joins unanswered.
- The check is [softer than the promises](../../docs/checking.md) in places: it excuses guards around faults, and provisional state whenever the venue calls itself overloaded. Reports say what was excused.
- The guard on whole islands is met only by a reading that we [adopted after missing our first](../what-has-lasted-a-second.md). By the first, a packing pit
  got 45% at the baseline, and a full house gets 90 to 93%, against 95%. Reports give both.
- `stampede.toml` overlapped by 8.1 cm at p99, against 8, in its one run. A narrow gate passes three quarters of the real flow (`cargo test -p quayside-world --lib tests::recorded_crowds -- --nocapture`).
- A body in a crowd of 200,000 costs 2.3 times one of 8,000, where we wanted the same; one in a piece of 100 (`quayside bench step --piece 100`) costs 2.8 times, where we wanted twice. These, and the stampede's figure, are from earlier versions of the rules.
