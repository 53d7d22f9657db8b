# Earlier benchmarks

Tables that [the benchmarks' page](../../benchmarks/README.md) once had. The repository lacks most of their builds. Where a report was kept, its name has the build.
Most verdicts are those of [a laxer `check`](../bugs/bug-u50-u53-what-check-waived.md), and some runs that passed would now miss a guard.

## Several scenarios, on one computer

Fresh seeds, on a virtual machine of 32 AMD EPYC cores that also runs the bots. Only [extracts of the reports](../../benchmarks/runs/in-turn-b4fa386e.json) were kept. On a busy host [many such runs are void](../../benchmarks/runs/in-turn-f40498a0.json).

    quayside rehearse scenarios/NAME.toml OPTIONS --out DIR

| Scenario | Verdict | Late ticks | Worst finality, ms | Server cores | |
|---|---|---|---|---|---|
| `ten-thousand --nodes 16` | pass, pass, pass | 0, 0, 0 | 321, 342, 320 | 9.2, 8.6, 8.2 | |
| `noisy-neighbours --nodes 12 --gates 6` | every guard was waived | 0, 0, 0 | 370, 370, 369 | 4.3, 4.5, 4.4 | |
| `zone-loss --nodes 18 --gates 6 --zones 3` | pass | 0 | 337 | 4.5 | |
| `stalled-gate` | pass | 0 | 336 | 4.0 | |
| `club --nodes 8` | fail | 0 | 316 | 2.7 | Bodies along cuts overlapped by 5.4 cm at p99, against 5.0 |
| `chaos --nodes 8` | pass, pass, pass | 48, 46, 46, all excused | 3,845, 3,838, 3,812 | 3.7, 3.3, 3.2 | It kills every part at once. These are of a later build, with its own seed and the present `check` |
| `refit --nodes 6` | fail | 70, of which 17 are excused | 962 | 2.4 | It changes the cluster twice |

## Against d39c311a

An earlier build played three runs of each scenario on fresh seeds, in turn with d39c311a, on an otherwise idle virtual machine of 32 AMD EPYC cores that also runs the bots.
Only [extracts of these reports](../../benchmarks/runs/in-turn-45630e00.json) were kept.

### Players for each core

10,000 players at 10 inputs a second, and 7,500 busier ones in a scenario that nothing was tuned to. Each has connections of their own, on plain sockets.
A run is void if the bots fall behind, and its late ticks may then be theirs.

    quayside rehearse scenarios/ten-thousand.toml --nodes 16 --out DIR
    quayside rehearse scenarios/rowdy-night.toml --nodes 12 --out DIR

| | `ten-thousand` | d39c311a | `rowdy-night` | d39c311a |
|---|---|---|---|---|
| Verdict | pass, pass, pass | void, void, void | fail, fail, fail | fail, fail, fail |
| Late ticks, excused or not | 0, 0, 0 | 202, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Median finality, ms | 314, 314, 314 | 348, 338, 332 | 313, 314, 314 | 320, 319, 314 |
| Worst finality, ms | 319, 319, 319 | 365, 348, 341 | 317, 317, 319 | 325, 325, 320 |
| Server cores | 8.7, 8.3, 8.7 | 15.3, 15.2, 14.9 | 6.7, 6.8, 6.9 | 11.5, 11.2, 10.6 |
| Of those, gates | 6.0, 5.8, 6.0 | 10.7, 10.8, 10.7 | 4.5, 4.6, 4.7 | 8.5, 8.3, 7.9 |
| Players for a server core | 1150, 1200, 1150 | 650, 660, 670 | 1130, 1100, 1080 | 650, 670, 710 |
| Seconds of overload | 0, 0, 0 | 22, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Bots' cores | 5.4, 5.2, 5.5 | 11.2, 11.2, 11.3 | 4.2, 4.3, 4.4 | 9.4, 9.3, 8.8 |

`rowdy-night` fails one guard in both builds: the far crowd is drawn 46 cm out at p99, against 45. [XDP](../../docs/xdp.md) makes gates cheaper still.

### Noisy neighbours

3,000 players for 1,500 ticks, while gates and whole machines are paused several times a second. No join was refused. The pauses count as faults,
so the verdict excuses the guard on acknowledgements (50 ms), which this build misses.

    quayside rehearse scenarios/noisy-neighbours.toml --nodes 12 --gates 6 --out DIR

| | That build | d39c311a |
|---|---|---|
| Verdict | pass, pass, pass | pass, pass, pass |
| Late ticks, excused or not | 0, 0, 0 | 0, 3, 2 |
| Median finality, ms | 314, 314, 314 | 343, 344, 343 |
| Worst finality, ms | 366, 365, 363 | 396, 420, 410 |
| Accepted in the worst band of delay, % | 99.94, 99.94, 99.94 | 99.82, 99.95, 99.93 |
| Acknowledgement p99, ms | 72, 72, 72 | 74, 77, 74 |
| Server cores | 4.1, 4.1, 4.0 | 6.5, 6.3, 5.9 |

## Two hours

[`long-night.toml`](../../benchmarks/runs/eight-cores/long-night-seed-40121-0b2181b5.json) has 5,000 players, churn and 60 faults. It ran with `--nodes 8 --gates 4 --players-per-connection 10`, on eight cores of a busy computer, bots included, and with disks in memory.

All 357 million inputs were answered, and the replay matches. Memory and the logs' disks were level after 20 minutes, at under 180 MB and 100 MB for a part.
Every tick was final within 379 ms. But the run is void, as its cores were too few, and 6,322 ticks of 216,000 reached some player late. [More](a-long-night.md)

## Scenarios on one computer

A quiet virtual machine of 32 cores runs the cluster and the bots. Each scenario was run once.

    quayside rehearse scenarios/NAME.toml --nodes N --out DIR

| Scenario | Nodes | Finality p50 / p99 / worst, ms | Late ticks | Server cores | Verdict |
|---|---|---|---|---|---|
| [`stalled-gate`](../../benchmarks/runs/with-partners/one-computer/stalled-gate-d7c8c3d.json) | 6 | 311 / 322 / 344 | 0 | 5.8 | Pass |
| [`griefers`](../../benchmarks/runs/with-partners/one-computer/griefers-d7c8c3d.json) | 6 | 310 / 312 / 345 | 0 | 1.6 | Pass |
| [`siege`](../../benchmarks/runs/with-partners/one-computer/siege-d7c8c3d.json) | 4 | 310 / 326 / 341 | 0 | 1.9 | Fail: acknowledgement p99 is 55 ms |
| [`one-door`](../../benchmarks/runs/with-partners/one-computer/one-door-d7c8c3d.json), 50 players to a connection | 8 | 310 / 334 / 338 | 0 | 4.8 | Fail: acknowledgement p99 is 54 ms |
| [`too-much`](../../benchmarks/runs/with-partners/one-computer/too-much-d7c8c3d.json) | 1 | 310 / 311 / 344 | 0 | 1.9 | Fail: the far crowd's worst frame is 80 cm out |

`headliner.toml` has 22,005 players, and ran with `--nodes 16 --players-per-connection 100`:

| Seed | Worst finality, ms | Late ticks | Server cores | Verdict |
|---|---|---|---|---|
| 8501 | 334 | 0 | 15.0 | Pass |
| 8502 | 336 | 11 | 15.0 | Fail: one gate sent ticks up to 600 ms old. The cause is unknown |
| 8503 | 355 | 0 | 14.8 | Pass |

## A connection

The transports alone, with 30 frames of 1,100 bytes a second to each player. CPU time over loopback, on a busy computer.

| `cargo run --release -p quayside-transport --example cost --` | Players for a core, at the gate | At the players' end | KB for a connection |
|---|---|---|---|
| No options: 2,000 on WebTransport, 20 inputs a second | 3,010 | 3,020 | 28 |
| `--websocket` | 2,320 | 2,470 | 13 |
| `--players 2000 --per-connection 100` | 7,240 | 7,390 | 629 |
| `--players 20000 --per-connection 500 --websocket --inputs-per-s 30` | 37,200 and 40,500 | 42,000 | 210 |

Browsers acknowledge packets more often than the Rust client does, which [costs a gate 8 to 18%](../the-cost-of-a-packet.md) of its players.

## The page and the console

A recorded crowd of 40,000, drawn by Chromium at the highest quality, without rasterising. Three runs on a quiet computer of 32 cores. No graphics card has been tried.
They are of the page without [the view](../../docs/view.md), which has been timed [only on a busy computer](../the-view.md#what-it-costs), where it missed the aim with and without.

    QUAYSIDE_FULL_HOUSE=/tmp/house.bin cargo bench -p quayside-gate --bench whole_crowd
    QUAYSIDE_FULL_HOUSE=/tmp/house.bin QUAYSIDE_SCREENSHOTS=/tmp npm --prefix web run timed -- full-house

| Seen from | Time that the crowd adds to each picture. The aim is 4 ms |
|---|---|
| The pit | 2.7 to 4.1 ms |
| The stage | 2.5 to 3.1 ms |
| The air | 1.8 to 2.0 ms |

Decoding takes another 2.2 to 3.0 ms a tick, in a worker.

With 38,436 bodies and 37 parts, an open console costs all the parts together 0.01 of a core, and its own process 0.05 ([method](../looking-in-from-outside.md)).

## The step against Rapier 3D

By [this method](../../benchmarks/rapier/README.md).
On a 32-core EPYC with AVX-512 that was busy with other work (load 60 to 80), so trust the ratios and not the times.
This is `cargo run --release -- 8000`.

| Bodies | Engine | Contacts | Overlap p99, cm | Step, ms | Times ours: median (least to most) |
|---|---|---|---|---|---|
| 8000 | Quayside | 20035 | 3.5 | 1.21 | 1.0 (1.0 to 1.0) |
| 8000 | Rapier, iterations = 4 | 13697 | 0.1 | 58.82 | 48.4 (40.7 to 52.3) |
| 8000 | Rapier, iterations = 2 | 13693 | 0.1 | 42.23 | 34.6 (29.2 to 36.7) |
| 8000 | Rapier, iterations = 1 | 13762 | 0.1 | 35.64 | 28.9 (24.5 to 30.7) |

The lead is smaller on a processor without AVX-512.
