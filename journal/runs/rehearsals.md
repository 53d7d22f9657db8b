# Rehearsals

Every report is kept, the bad ones too. A file's name ends in the commit that it ran on. `tools/tabulate_runs.py` writes the tables.
The reading of the guard on whole islands [changed](../what-has-lasted-a-second.md) between commits, and each report has its own.
[The benchmarks' page](../../benchmarks/README.md) has only the latest figures.

## With partners and the whole crowd

`quayside fleet` on shared virtual machines of 4 cores, with 400 sim processes. Bots run on their gate's machine, each with a connection of its own. To their partners on other machines they
share connections, 50 to each, unless the name says otherwise. 300 witnesses on two more machines share nothing. A name's first letter is its set of machines, each taken as it came:

| Set | Machines: log, sim, gates | |
|---|---|---|
| a | 12, 26, 48 | Both programs were built without link-time optimisation, by mistake |
| b | 12, 26, 56 | Quick machines |
| c, d | 15, 23, 60; gates of two threads | Half as slow again, and the baseline was overloaded on both. We gave c up in the hope of better, and got the same |
| e | 15, 22, 60; for 100,000: 20, 33, 44, with 12 shards | Slow too. A *draft* is a merge, not kept, of e6d4830 with what became c69566b and 9d8d740 |
| f | 13, 16, 68; gates of two threads | Slow too. The frozen run is `full-house.toml` with a gate paused for 250 ms every ten seconds from 185 s to 240 s |

[The journal](../a-full-house-with-partners.md) goes through them.

<!-- runs/with-partners/hundred-machines -->
| Run | Verdict | Finality p50 / p99 / max, ms | Late ticks (outside faults) | Server cores | What was missed |
|---|---|---|---|---|---|
| [a-peak-48-gates-unoptimised-build-e44e145](../../benchmarks/runs/with-partners/hundred-machines/a-peak-48-gates-unoptimised-build-e44e145.json) | void | 344 / 367 / 388 | 1242 (1242) | 48.4 | the bots fell behind their script; P4 (1242); in-window inputs accepted: 95.6%; 14 more |
| [a-peak-48-gates-unoptimised-build](../../benchmarks/runs/with-partners/hundred-machines/a-peak-48-gates-unoptimised-build.json) | void | 1043 / 1669 / 1891 | 1363 (1363) | 91.6 | the bots fell behind their script; P4 (1363); in-window inputs accepted: 81.6%; 21 more |
| [b-hundred-thousand-24c6337](../../benchmarks/runs/with-partners/hundred-machines/b-hundred-thousand-24c6337.json) | fail | 719 / 3735 / 4508 | 1577 (1577) | 93.8 | the bots fell behind their script; P3 (1377549); P4 (1579); 30 more |
| [b-peak-1-thread-24c6337](../../benchmarks/runs/with-partners/hundred-machines/b-peak-1-thread-24c6337.json) | fail | 325 / 341 / 365 | 0 (0) | 53.9 | accepted at a delay of 250 to 300 ms: 99.803%; input missing from provisional state, at worst: 148.7 ms; traffic to one player in any second, at most: 305.5 kbit; error of the whole crowd, p99: 45.7 cm |
| [b-peak-2-threads-24c6337](../../benchmarks/runs/with-partners/hundred-machines/b-peak-2-threads-24c6337.json) | fail | 325 / 345 / 371 | 1 (1) | 57.0 | P4 (1); accepted at a delay of 250 to 300 ms: 99.821%; input shows at the player, p99: 118.3 ms; 4 more |
| [b-peak-4-threads-24c6337](../../benchmarks/runs/with-partners/hundred-machines/b-peak-4-threads-24c6337.json) | fail | 326 / 350 / 379 | 12 (12) | 61.4 | P4 (12); accepted at a delay of 250 to 300 ms: 99.752%; input missing from provisional state, at worst: 148.7 ms; 2 more |
| [b-peak-40-gates-24c6337](../../benchmarks/runs/with-partners/hundred-machines/b-peak-40-gates-24c6337.json) | void | 328 / 360 / 411 | 13 (13) | 52.3 | the bots fell behind their script; P4 (13); accepted at a delay of 250 to 300 ms: 99.402%; 8 more |
| [b-peak-baseline-e44e145](../../benchmarks/runs/with-partners/hundred-machines/b-peak-baseline-e44e145.json) | fail | 325 / 348 / 396 | 160 (160) | 38.7 | P4 (160) |
| [b-peak-frozen-gates-24c6337](../../benchmarks/runs/with-partners/hundred-machines/b-peak-frozen-gates-24c6337.json) | fail | 329 / 367 / 469 | 5 (5) | 60.1 | P4 (5); accepted at a delay of 250 to 300 ms: 99.709%; acknowledgement, p99: 52.7 ms; 7 more |
| [c-peak-46fc310](../../benchmarks/runs/with-partners/hundred-machines/c-peak-46fc310.json) | void | 340 / 363 / 383 | 171 (171) | 84.8 | the bots fell behind their script; P4 (171); accepted at a delay of 200 to 250 ms: 99.773%; 15 more |
| [c-peak-baseline-e44e145](../../benchmarks/runs/with-partners/hundred-machines/c-peak-baseline-e44e145.json) | fail | 342 / 371 / 395 | 648 (648) | 59.4 | P4 (648); accepted at a delay of 200 to 250 ms: 99.823%; accepted at a delay of 250 to 300 ms: 99.195%; 2 more |
| [c-peak-baseline-started-late-e44e145](../../benchmarks/runs/with-partners/hundred-machines/c-peak-baseline-started-late-e44e145.json) | void | 340 / 506 / 550 | 591 (591) | 47.8 | the bots fell behind their script; P4 (591); in-window inputs accepted: 99.856%; 7 more |
| [c-peak-nothing-shared-46fc310](../../benchmarks/runs/with-partners/hundred-machines/c-peak-nothing-shared-46fc310.json) | void | 354 / 385 / 406 | 934 (934) | 85.0 | the bots fell behind their script; P4 (934); in-window inputs accepted: 99.717%; 19 more |
| [d-full-house-5d9831c](../../benchmarks/runs/with-partners/hundred-machines/d-full-house-5d9831c.json) | fail | 332 / 351 / 372 | 7 (7) | 73.2 | P4 (7); accepted at a delay of 250 to 300 ms: 99.750%; acknowledgement, p99: 58.3 ms; 5 more |
| [d-peak-baseline-e44e145](../../benchmarks/runs/with-partners/hundred-machines/d-peak-baseline-e44e145.json) | fail | 339 / 359 / 387 | 655 (655) | 59.6 | P4 (655); accepted at a delay of 250 to 300 ms: 99.600%; acknowledgement, p99: 59.1 ms; 2 more |
| [e-hundred-thousand-draft](../../benchmarks/runs/with-partners/hundred-machines/e-hundred-thousand-draft.json) | void | 442 / 804 / 970 | 2102 (2102) | 80.9 | the bots fell behind their script; P4 (2102); in-window inputs accepted: 98.7%; 26 more |
| [e-peak-1-thread-draft](../../benchmarks/runs/with-partners/hundred-machines/e-peak-1-thread-draft.json) | fail | 340 / 373 / 431 | 159 (159) | 67.3 | P4 (159); accepted at a delay of 250 to 300 ms: 99.532%; inputs stamped ahead by players nearer than 250 ms: 1; 13 more |
| [e-peak-2-threads-draft](../../benchmarks/runs/with-partners/hundred-machines/e-peak-2-threads-draft.json) | void | 339 / 364 / 386 | 148 (148) | 77.7 | the bots fell behind their script; P4 (148); accepted at a delay of 250 to 300 ms: 99.577%; 9 more |
| [f-full-house-frozen-gates-seed-603-9d24517](../../benchmarks/runs/with-partners/hundred-machines/f-full-house-frozen-gates-seed-603-9d24517.json) | fail | 340 / 374 / 405 | 54 (54) | 75.7 | P4 (54); P7 (4); accepted at a delay of 200 to 250 ms: 99.844%; 8 more |
| [f-full-house-seed-601-9d24517](../../benchmarks/runs/with-partners/hundred-machines/f-full-house-seed-601-9d24517.json) | fail | 335 / 369 / 408 | 77 (77) | 73.4 | P4 (77); accepted at a delay of 250 to 300 ms: 99.821%; accepted at a delay of 300 ms and more: 99.858%; 6 more |
| [f-full-house-seed-602-9d24517](../../benchmarks/runs/with-partners/hundred-machines/f-full-house-seed-602-9d24517.json) | fail | 341 / 375 / 433 | 85 (85) | 76.4 | P4 (85); accepted at a delay of 250 to 300 ms: 99.667%; acknowledgement, p99: 71.1 ms; 4 more |

`peak.toml` at three sizes on set d. With the same gates, traffic between machines grows with the crowd to the power 1.0. With gates in proportion it is 1.35.

![Finality, cores and traffic against players, with 60 gates and with gates in proportion](../../benchmarks/growth.png)

<!-- runs/with-partners/growth -->
| Run | Verdict | Finality p50 / p99 / max, ms | Late ticks (outside faults) | Server cores | What was missed |
|---|---|---|---|---|---|
| [10000-players-15-gates-5d9831c](../../benchmarks/runs/with-partners/growth/10000-players-15-gates-5d9831c.json) | fail | 318 / 326 / 331 | 0 (0) | 17.8 | accepted at a delay of 250 to 300 ms: 99.871%; input missing from provisional state, at worst: 150.3 ms |
| [10000-players-60-gates-5d9831c](../../benchmarks/runs/with-partners/growth/10000-players-60-gates-5d9831c.json) | fail | 322 / 334 / 341 | 0 (0) | 29.8 | accepted at a delay of 250 to 300 ms: 99.872%; input missing from provisional state, at worst: 147.9 ms |
| [20000-players-30-gates-5d9831c](../../benchmarks/runs/with-partners/growth/20000-players-30-gates-5d9831c.json) | fail | 321 / 329 / 334 | 0 (0) | 35.8 | accepted at a delay of 250 to 300 ms: 99.844%; input missing from provisional state, at worst: 154.3 ms |
| [20000-players-60-gates-5d9831c](../../benchmarks/runs/with-partners/growth/20000-players-60-gates-5d9831c.json) | fail | 324 / 338 / 352 | 4 (4) | 46.0 | P4 (4); accepted at a delay of 250 to 300 ms: 99.867%; input missing from provisional state, at worst: 263.9 ms; age of final state, at worst: 588.6 ms |
| [40000-players-60-gates-5d9831c](../../benchmarks/runs/with-partners/growth/40000-players-60-gates-5d9831c.json) | void | 341 / 380 / 453 | 53 (53) | 84.4 | the bots fell behind their script; P4 (53); accepted at a delay of 200 to 250 ms: 99.824%; 12 more |

Ten machines of 8 cores, five of them gates, with no connection shared. The patch is 582b90e's change. Those runs' gates still gave an input up to 1 ms of doubt at its window's edge, which 927ed4b took away:

<!-- runs/with-partners/ten-machines -->
| Run | Verdict | Finality p50 / p99 / max, ms | Late ticks (outside faults) | Server cores | What was missed |
|---|---|---|---|---|---|
| [chaos-444c20f](../../benchmarks/runs/with-partners/ten-machines/chaos-444c20f.json) | pass | 319 / 328 / 3851 | 36 (0) | 5.6 |  |
| [chaos-af8dd29-patched](../../benchmarks/runs/with-partners/ten-machines/chaos-af8dd29-patched.json) | fail | 317 / 327 / 3812 | 36 (0) | 6.9 | error of the whole crowd in its worst frame, p99: 75.5 cm |
| [churn-af8dd29-patched](../../benchmarks/runs/with-partners/ten-machines/churn-af8dd29-patched.json) | pass | 317 / 324 / 331 | 0 (0) | 7.2 |  |
| [closing-time-444c20f](../../benchmarks/runs/with-partners/ten-machines/closing-time-444c20f.json) | fail | 316 / 324 / 327 | 0 (0) | 3.9 | accepted at a delay of 250 to 300 ms: 99.867%; the whole crowd shown: 97.4% |
| [closing-time-af8dd29-patched](../../benchmarks/runs/with-partners/ten-machines/closing-time-af8dd29-patched.json) | pass | 316 / 323 / 352 | 0 (0) | 5.0 |  |
| [homes-af8dd29-patched](../../benchmarks/runs/with-partners/ten-machines/homes-af8dd29-patched.json) | pass | 316 / 323 / 330 | 0 (0) | 4.2 |  |
| [stalled-gate-444c20f](../../benchmarks/runs/with-partners/ten-machines/stalled-gate-444c20f.json) | fail | 318 / 325 / 344 | 0 (0) | 6.3 | between coarse grids, at worst: 2227 ms |
| [stalled-gate-af8dd29-patched](../../benchmarks/runs/with-partners/ten-machines/stalled-gate-af8dd29-patched.json) | pass | 315 / 323 / 342 | 0 (0) | 6.1 |  |
| [stalled-gate-websocket-444c20f](../../benchmarks/runs/with-partners/ten-machines/stalled-gate-websocket-444c20f.json) | fail | 320 / 330 / 343 | 0 (0) | 6.4 | between coarse grids, at worst: 2214 ms |
| [stalled-gate-websocket-af8dd29-patched](../../benchmarks/runs/with-partners/ten-machines/stalled-gate-websocket-af8dd29-patched.json) | pass | 316 / 324 / 350 | 0 (0) | 5.8 |  |
| [touring-444c20f](../../benchmarks/runs/with-partners/ten-machines/touring-444c20f.json) | fail | 315 / 320 / 336 | 9 (9) | 3.0 | P4 (9); P7 (1); accepted at a delay of 150 to 200 ms: 99.898%; 3 more |
| [touring-af8dd29-patched](../../benchmarks/runs/with-partners/ten-machines/touring-af8dd29-patched.json) | fail | 314 / 318 / 350 | 24 (24) | 3.2 | P4 (24); P7 (2); accepted at a delay of 200 to 250 ms: 99.899%; 2 more |

`quayside rehearse` on a quiet computer of 32 cores. On ccd170d `too-much.toml` never left overload, so it ran again with 14,000 in place of its 24,000; it has since been rewritten. `one-door.toml` had 8 nodes and 50 players to a connection:

<!-- runs/with-partners/one-computer -->
| Run | Verdict | Finality p50 / p99 / max, ms | Late ticks (outside faults) | Server cores | What was missed |
|---|---|---|---|---|---|
| [griefers-d7c8c3d](../../benchmarks/runs/with-partners/one-computer/griefers-d7c8c3d.json) | pass | 310 / 312 / 345 | 0 (0) | 1.6 |  |
| [one-door-d7c8c3d](../../benchmarks/runs/with-partners/one-computer/one-door-d7c8c3d.json) | fail | 310 / 334 / 338 | 0 (0) | 4.8 | acknowledgement, p99: 54.3 ms |
| [siege-7a6d235](../../benchmarks/runs/with-partners/one-computer/siege-7a6d235.json) | pass | 310 / 311 / 336 | 0 (0) | 1.6 |  |
| [siege-9d24517](../../benchmarks/runs/with-partners/one-computer/siege-9d24517.json) | fail | 310 / 311 / 330 | 0 (0) | 1.6 | acknowledgement, p99: 52.3 ms |
| [siege-d7c8c3d](../../benchmarks/runs/with-partners/one-computer/siege-d7c8c3d.json) | fail | 310 / 326 / 341 | 0 (0) | 1.9 | acknowledgement, p99: 55.1 ms |
| [stalled-gate-ccd170d](../../benchmarks/runs/with-partners/one-computer/stalled-gate-ccd170d.json) | pass | 311 / 313 / 327 | 0 (0) | 6.2 |  |
| [stalled-gate-d7c8c3d](../../benchmarks/runs/with-partners/one-computer/stalled-gate-d7c8c3d.json) | pass | 311 / 322 / 344 | 0 (0) | 5.8 |  |
| [too-much-ccd170d](../../benchmarks/runs/with-partners/one-computer/too-much-ccd170d.json) | pass | 313 / 322 / 325 | 0 (0) | 11.2 |  |
| [too-much-d7c8c3d](../../benchmarks/runs/with-partners/one-computer/too-much-d7c8c3d.json) | fail | 310 / 311 / 344 | 0 (0) | 1.9 | error of the whole crowd in its worst frame, p99: 80.3 cm |
| [too-much-with-14000-ccd170d](../../benchmarks/runs/with-partners/one-computer/too-much-with-14000-ccd170d.json) | fail | 312 / 318 / 321 | 0 (0) | 8.5 | input shows at the player, p99: 150.3 ms; input missing from provisional state, at worst: 160.7 ms; own body shown at 30 Hz, provisional: 82.4%; 2 more |

The same computer while it also ran builds and tests, at a lower priority; `--nodes 6`, or 4 for `touring.toml`. These follow [asking for missed final ticks](../every-final-tick.md).
In the `churn.toml` that failed, all three replicas' syncs took 62 to 91 ms at once, on the one disk. The late ticks of `chaos.toml` follow the killing of every process.

<!-- runs/with-partners/one-busy-computer -->
| Run | Verdict | Finality p50 / p99 / max, ms | Late ticks (outside faults) | Server cores | What was missed |
|---|---|---|---|---|---|
| [chaos-a8513bc](../../benchmarks/runs/with-partners/one-busy-computer/chaos-a8513bc.json) | pass | 312 / 319 / 3936 | 27 (0) | 5.4 |  |
| [chaos-draft-of-d50e636](../../benchmarks/runs/with-partners/one-busy-computer/chaos-draft-of-d50e636.json) | pass | 313 / 321 / 4165 | 43 (0) | 5.8 |  |
| [chaos-f220993](../../benchmarks/runs/with-partners/one-busy-computer/chaos-f220993.json) | pass | 312 / 319 / 3924 | 27 (0) | 5.3 |  |
| [churn-a8513bc](../../benchmarks/runs/with-partners/one-busy-computer/churn-a8513bc.json) | pass | 312 / 317 / 325 | 0 (0) | 5.2 |  |
| [churn-d50e636](../../benchmarks/runs/with-partners/one-busy-computer/churn-d50e636.json) | fail | 313 / 364 / 453 | 5 (4) | 5.8 | P4 (4); P7 (1); acknowledgement, p99: 91.9 ms; 3 more |
| [churn-f220993](../../benchmarks/runs/with-partners/one-busy-computer/churn-f220993.json) | pass | 312 / 318 / 334 | 0 (0) | 5.1 |  |
| [closing-time-7d13b90](../../benchmarks/runs/with-partners/one-busy-computer/closing-time-7d13b90.json) | fail | 311 / 316 / 319 | 0 (0) | 4.1 | error of the whole crowd in its worst frame, p99: 95.5 cm |
| [closing-time-a8513bc](../../benchmarks/runs/with-partners/one-busy-computer/closing-time-a8513bc.json) | pass | 311 / 317 / 319 | 0 (0) | 3.7 |  |
| [closing-time-draft-of-d50e636](../../benchmarks/runs/with-partners/one-busy-computer/closing-time-draft-of-d50e636.json) | pass | 311 / 318 / 320 | 0 (0) | 3.8 |  |
| [closing-time-f220993](../../benchmarks/runs/with-partners/one-busy-computer/closing-time-f220993.json) | pass | 311 / 316 / 326 | 0 (0) | 3.6 |  |
| [stalled-gate-7d13b90](../../benchmarks/runs/with-partners/one-busy-computer/stalled-gate-7d13b90.json) | pass | 313 / 321 / 332 | 0 (0) | 7.1 |  |
| [stalled-gate-a8513bc](../../benchmarks/runs/with-partners/one-busy-computer/stalled-gate-a8513bc.json) | pass | 313 / 319 / 345 | 0 (0) | 6.0 |  |
| [stalled-gate-f220993](../../benchmarks/runs/with-partners/one-busy-computer/stalled-gate-f220993.json) | pass | 313 / 321 / 342 | 0 (0) | 6.0 |  |
| [stalled-gate-websocket-a8513bc](../../benchmarks/runs/with-partners/one-busy-computer/stalled-gate-websocket-a8513bc.json) | pass | 313 / 319 / 336 | 0 (0) | 6.2 |  |
| [stalled-gate-websocket-d50e636](../../benchmarks/runs/with-partners/one-busy-computer/stalled-gate-websocket-d50e636.json) | pass | 314 / 323 / 342 | 0 (0) | 6.9 |  |
| [stalled-gate-websocket-f220993](../../benchmarks/runs/with-partners/one-busy-computer/stalled-gate-websocket-f220993.json) | pass | 313 / 321 / 345 | 0 (0) | 6.2 |  |
| [touring-7d13b90](../../benchmarks/runs/with-partners/one-busy-computer/touring-7d13b90.json) | fail | 311 / 316 / 325 | 24 (24) | 2.2 | P4 (24); P7 (1); accepted at a delay of 200 to 250 ms: 99.783%; 3 more |
| [touring-d50e636](../../benchmarks/runs/with-partners/one-busy-computer/touring-d50e636.json) | fail | 311 / 317 / 337 | 18 (18) | 2.3 | P4 (18); P7 (1); accepted at a delay of 200 to 250 ms: 99.794%; 3 more |

[Overload](../declaring-overload.md) and [a slow log](../a-slow-log.md), on that computer while it was busy with other work. These ran on their commits before those were rebased.
The change of the run with leavers was not kept:

<!-- runs/with-partners/overload -->
| Run | Verdict | Finality p50 / p99 / max, ms | Late ticks (outside faults) | Server cores | What was missed |
|---|---|---|---|---|---|
| [slow-log-after-a8513bc](../../benchmarks/runs/with-partners/overload/slow-log-after-a8513bc.json) | void | 314 / 332 / 374 | 423 (423) | 8.0 | the bots fell behind their script; P4 (423); in-window inputs accepted: 99.266%; 18 more |
| [slow-log-before-97cc1e8](../../benchmarks/runs/with-partners/overload/slow-log-before-97cc1e8.json) | void | 322 / 1930 / 2162 | 907 (907) | 8.5 | the bots fell behind their script; P4 (907); in-window inputs accepted: 69.9%; 23 more |
| [slow-log-three-busy-loops-7add97c](../../benchmarks/runs/with-partners/overload/slow-log-three-busy-loops-7add97c.json) | void | 355 / 1284 / 1494 | 491 (491) | 7.6 | the bots fell behind their script; P4 (491); in-window inputs accepted: 44.8%; 19 more |
| [too-much-ef35120](../../benchmarks/runs/with-partners/overload/too-much-ef35120.json) | fail | 310 / 315 / 371 | 0 (0) | 1.9 | error of the whole crowd in its worst frame, p99: 90.3 cm |
| [too-much-leavers-drawn-for-20-ticks-9d8d740](../../benchmarks/runs/with-partners/overload/too-much-leavers-drawn-for-20-ticks-9d8d740.json) | fail | 310 / 316 / 324 | 0 (0) | 2.1 | error of the whole crowd in its worst frame, p99: 82.7 cm |
| [too-much-whole-node-throttled-7add97c](../../benchmarks/runs/with-partners/overload/too-much-whole-node-throttled-7add97c.json) | fail | 315 / 336 / 397 | 0 (0) | 2.0 | input shows at the player, p99: 139.9 ms; own body shown at 30 Hz, provisional: 88.6%; true 30 nearest shown, provisional: 88.7%; 2 more |

`quayside rehearse` on one machine of 8 cores, which 3,000 players overload:

<!-- runs/with-partners/eight-cores -->
| Run | Verdict | Finality p50 / p99 / max, ms | Late ticks (outside faults) | Server cores | What was missed |
|---|---|---|---|---|---|
| [amphitheatre-444c20f](../../benchmarks/runs/with-partners/eight-cores/amphitheatre-444c20f.json) | pass | 312 / 318 / 331 | 0 (0) | 2.5 |  |
| [chaos-444c20f](../../benchmarks/runs/with-partners/eight-cores/chaos-444c20f.json) | fail | 316 / 328 / 4031 | 265 (176) | 3.6 | P4 (176); P7 (3); accepted at a delay of 150 to 200 ms: 99.863%; 14 more |
| [churn-444c20f](../../benchmarks/runs/with-partners/eight-cores/churn-444c20f.json) | fail | 314 / 322 / 328 | 0 (0) | 3.5 | input shows at the player, p99: 103.1 ms; own body shown at 30 Hz, provisional: 93.4%; true 30 nearest shown, provisional: 93.3%; 2 more |
| [closing-time-444c20f](../../benchmarks/runs/with-partners/eight-cores/closing-time-444c20f.json) | fail | 310 / 317 / 319 | 6 (6) | 2.0 | P4 (6); P7 (1); acknowledgement, p99: 57.1 ms; 8 more |
| [griefers-444c20f](../../benchmarks/runs/with-partners/eight-cores/griefers-444c20f.json) | pass | 311 / 313 / 323 | 0 (0) | 1.6 |  |
| [homes-444c20f](../../benchmarks/runs/with-partners/eight-cores/homes-444c20f.json) | pass | 311 / 313 / 317 | 0 (0) | 2.0 |  |
| [siege-444c20f](../../benchmarks/runs/with-partners/eight-cores/siege-444c20f.json) | pass | 310 / 315 / 318 | 0 (0) | 1.8 |  |
| [stalled-gate-444c20f](../../benchmarks/runs/with-partners/eight-cores/stalled-gate-444c20f.json) | void | 322 / 346 / 359 | 382 (382) | 3.6 | the bots fell behind their script; P4 (382); P7 (13); 14 more |
| [stalled-gate-websocket-444c20f](../../benchmarks/runs/with-partners/eight-cores/stalled-gate-websocket-444c20f.json) | fail | 313 / 331 / 654 | 55 (55) | 3.4 | P4 (55); P7 (4); accepted at a delay of 250 to 300 ms: 99.848%; 9 more |
| [terraces-444c20f](../../benchmarks/runs/with-partners/eight-cores/terraces-444c20f.json) | pass | 312 / 320 / 325 | 0 (0) | 1.1 |  |
| [too-much-444c20f](../../benchmarks/runs/with-partners/eight-cores/too-much-444c20f.json) | void | 316 / 328 / 334 | 708 (708) | 4.6 | the bots fell behind their script; P4 (708); in-window inputs accepted: 93.7%; 10 more |

## A hundred machines

This and all below, unless it names e44e145 or a later commit, is from [before partners](before-partners.md).

100 shared virtual machines of 4 cores, whose traffic goes through tunnels that use those cores. Their processors differ by up to a
factor of two, and all grew about a fifth slower during the half hour of the `dd88b5b` and `92e2fe0` runs. 12 hold the log (3 shards),
directors and archives; 48 hold the 400 sim processes; 40 hold a gate each. **Bots run on their gate's machine, so players' packets cross
loopback,** and their delay, jitter and loss are emulated. Each of the 40,000 has a WebTransport connection of its own. The
commands are those of `tools/fleet.py`, which has since become `quayside fleet`: see [running.md](../../docs/fleet.md).

From seed 31 on there are 60 gates and 28 sim machines, unless the name says otherwise, and far players keep a second connection from 893a1ac on. Seeds 31 to 39 had one set of machines, and
44 to 61 another, of which several were badly robbed of time. **Seeds 201 to 206 had that set with its 14 worst machines replaced, and the log on the fastest.** Seeds 44 and 46 ran 509867d with the patch of 42b2b7c, and
seed 61 ran 81c2d56 without cd395af. The table's maximum is after warm-up; late ticks count from the start.

Seed 311 had a set of its own, and seeds 321 to 327 another, **neither picked**. In 325 one gate's bots ran elsewhere, 20 to a connection. Seeds 326 and 327 used 80 machines, and in 327 the bots had a lower priority than their gate.

[The journal](../a-full-house.md) goes through each miss. The P3 counts of seeds 101 and 102 were the bots' clocks drifting.

<!-- runs/hundred-machines -->
| Run | Verdict | Finality p50 / p99 / max, ms | Late ticks (outside faults) | Server cores | What was missed |
|---|---|---|---|---|---|
| [doors-open-seed-205-d19ac91](../../benchmarks/runs/hundred-machines/doors-open-seed-205-d19ac91.json) | fail | 327 / 336 / 357 | 0 (0) | 36.0 | inputs stamped ahead by players nearer than 250 ms: 3 |
| [doors-open-seed-32-1852fa6](../../benchmarks/runs/hundred-machines/doors-open-seed-32-1852fa6.json) | fail | 327 / 336 / 339 | 0 (0) | 34.7 | traffic to one player in a second, at most: 356.7 kbit |
| [doors-open-seed-321-d6a0d72](../../benchmarks/runs/hundred-machines/doors-open-seed-321-d6a0d72.json) | pass | 321 / 336 / 388 | 0 (0) | 23.5 |  |
| [full-house-40-gates-seed-326-d6a0d72](../../benchmarks/runs/hundred-machines/full-house-40-gates-seed-326-d6a0d72.json) | fail | 323 / 348 / 412 | 5 (5) | 27.6 | P4 (5) |
| [full-house-40-gates-seed-327-d6a0d72](../../benchmarks/runs/hundred-machines/full-house-40-gates-seed-327-d6a0d72.json) | pass | 323 / 346 / 399 | 0 (0) | 27.2 |  |
| [full-house-seed-101-dd88b5b](../../benchmarks/runs/hundred-machines/full-house-seed-101-dd88b5b.json) | fail | 325 / 344 / 376 | 0 (0) | 30.4 | P3 (43); traffic to one player in a second, at most: 327.9 kbit |
| [full-house-seed-102-dd88b5b](../../benchmarks/runs/hundred-machines/full-house-seed-102-dd88b5b.json) | fail | 325 / 342 / 521 | 13 (13) | 31.3 | P3 (14); P4 (13) |
| [full-house-seed-103-dd88b5b](../../benchmarks/runs/hundred-machines/full-house-seed-103-dd88b5b.json) | fail | 327 / 358 / 424 | 1 (1) | 36.8 | P4 (1); accepted at a delay of 300 ms and more: 99.835 %; inputs stamped ahead by players nearer than 250 ms: 1; age of final state, p99: 671.9 ms |
| [full-house-seed-201-d19ac91](../../benchmarks/runs/hundred-machines/full-house-seed-201-d19ac91.json) | fail | 330 / 349 / 418 | 3 (3) | 39.0 | P4 (3) |
| [full-house-seed-202-d19ac91](../../benchmarks/runs/hundred-machines/full-house-seed-202-d19ac91.json) | pass | 328 / 340 / 373 | 0 (0) | 38.9 |  |
| [full-house-seed-203-d19ac91](../../benchmarks/runs/hundred-machines/full-house-seed-203-d19ac91.json) | fail | 329 / 344 / 411 | 1 (1) | 39.8 | P4 (1) |
| [full-house-seed-311-f0b0fcb](../../benchmarks/runs/hundred-machines/full-house-seed-311-f0b0fcb.json) | fail | 330 / 351 / 384 | 0 (0) | 40.4 | traffic to one player in a second, at most: 367.9 kbit |
| [full-house-seed-322-d6a0d72](../../benchmarks/runs/hundred-machines/full-house-seed-322-d6a0d72.json) | fail | 321 / 339 / 404 | 2 (2) | 27.7 | P4 (2) |
| [full-house-seed-323-d6a0d72](../../benchmarks/runs/hundred-machines/full-house-seed-323-d6a0d72.json) | fail | 324 / 346 / 401 | 1 (1) | 29.4 | P4 (1) |
| [full-house-seed-324-d6a0d72](../../benchmarks/runs/hundred-machines/full-house-seed-324-d6a0d72.json) | fail | 324 / 347 / 409 | 1 (1) | 30.0 | P4 (1) |
| [full-house-seed-34-1852fa6](../../benchmarks/runs/hundred-machines/full-house-seed-34-1852fa6.json) | fail | 327 / 340 / 367 | 0 (0) | 40.0 | inputs stamped ahead by players nearer than 250 ms: 73; traffic to one player in a second, at most: 463.9 kbit |
| [full-house-seed-6-1f7a4c3](../../benchmarks/runs/hundred-machines/full-house-seed-6-1f7a4c3.json) | fail | 324 / 341 / 371 | 0 (0) | 30.3 | inputs stamped ahead by players nearer than 250 ms: 33611; traffic to one player in a second, at most: 302.3 kbit; bodies on one node with their island: 86.9 % |
| [full-house-seed-61-81c2d56](../../benchmarks/runs/hundred-machines/full-house-seed-61-81c2d56.json) | fail | 334 / 360 / 437 | 8 (8) | 41.8 | P4 (8); inputs stamped ahead by players nearer than 250 ms: 224; input shows in provisional state, p99: 102.3 ms; traffic to one player in a second, at most: 319.9 kbit |
| [full-house-with-faults-seed-104-d88012f](../../benchmarks/runs/hundred-machines/full-house-with-faults-seed-104-d88012f.json) | fail | 329 / 350 / 397 | 0 (0) | 37.9 | accepted at a delay of 300 ms and more: 99.847 %; playing again after a lost connection, p99: 8856 ms |
| [full-house-with-faults-seed-204-d19ac91](../../benchmarks/runs/hundred-machines/full-house-with-faults-seed-204-d19ac91.json) | fail | 328 / 340 / 402 | 2 (2) | 39.4 | P4 (2); inputs stamped ahead by players nearer than 250 ms: 10 |
| [full-house-with-faults-seed-325-d6a0d72](../../benchmarks/runs/hundred-machines/full-house-with-faults-seed-325-d6a0d72.json) | fail | 324 / 353 / 435 | 5 (5) | 29.6 | P4 (5); P7 (2) |
| [half-the-house-seed-206-d19ac91](../../benchmarks/runs/hundred-machines/half-the-house-seed-206-d19ac91.json) | pass | 329 / 342 / 345 | 0 (0) | 40.5 |  |
| [half-the-house-seed-33-1852fa6](../../benchmarks/runs/hundred-machines/half-the-house-seed-33-1852fa6.json) | fail | 329 / 349 / 369 | 0 (0) | 39.3 | traffic to one player in a second, at most: 431.9 kbit |
| [peak-128-gates-seed-39-893a1ac](../../benchmarks/runs/hundred-machines/peak-128-gates-seed-39-893a1ac.json) | fail | 346 / 368 / 400 | 1 (1) | 55.5 | P4 (1); input shows in provisional state, p99: 121.5 ms; own body shown at 30 Hz, provisional: 92.6%; true 30 nearest shown, provisional: 91.5% |
| [peak-40-gates-seed-36-893a1ac](../../benchmarks/runs/hundred-machines/peak-40-gates-seed-36-893a1ac.json) | fail | 340 / 372 / 396 | 0 (0) | 42.6 | in-window inputs accepted: 97.4%; accepted at a delay of 0 to 50 ms: 98.3%; accepted at a delay of 50 to 100 ms: 97.8%; 12 more |
| [peak-72-gates-seed-38-893a1ac](../../benchmarks/runs/hundred-machines/peak-72-gates-seed-38-893a1ac.json) | fail | 338 / 360 / 374 | 0 (0) | 48.1 | input shows in provisional state, p99: 110.3 ms; own body shown at 30 Hz, provisional: 97.3% |
| [peak-early-pass-seed-44-42b2b7c](../../benchmarks/runs/hundred-machines/peak-early-pass-seed-44-42b2b7c.json) | fail | 342 / 381 / 399 | 0 (0) | 45.2 | accepted at a delay of 200 to 250 ms: 99.867%; accepted at a delay of 250 to 300 ms: 99.806%; accepted at a delay of 300 ms and more: 99.844%; 4 more |
| [peak-early-pass-seed-46-42b2b7c](../../benchmarks/runs/hundred-machines/peak-early-pass-seed-46-42b2b7c.json) | fail | 338 / 364 / 380 | 0 (0) | 44.3 | inputs stamped ahead by players nearer than 250 ms: 33; acknowledgement, p99: 51.1 ms; input shows in provisional state, p99: 109.5 ms |
| [peak-gates-in-turn-seed-25-92e2fe0](../../benchmarks/runs/hundred-machines/peak-gates-in-turn-seed-25-92e2fe0.json) | fail | 338 / 361 / 375 | 0 (0) | 45.0 | accepted at a delay of 250 to 300 ms: 99.765 %; accepted at a delay of 300 ms and more: 99.778 %; inputs stamped ahead by players nearer than 250 ms: 118; 4 more |
| [peak-lots-of-250-seed-23-92e2fe0](../../benchmarks/runs/hundred-machines/peak-lots-of-250-seed-23-92e2fe0.json) | fail | 343 / 383 / 488 | 12 (12) | 50.7 | P4 (12); accepted at a delay of 200 to 250 ms: 99.892 %; accepted at a delay of 250 to 300 ms: 99.778 %; 4 more |
| [peak-lots-of-2500-seed-24-92e2fe0](../../benchmarks/runs/hundred-machines/peak-lots-of-2500-seed-24-92e2fe0.json) | fail | 328 / 349 / 387 | 0 (0) | 35.9 | age of final state, p99: 719.9 ms |
| [peak-no-understudies-seed-22-92e2fe0](../../benchmarks/runs/hundred-machines/peak-no-understudies-seed-22-92e2fe0.json) | fail | 332 / 364 / 431 | 2 (2) | 38.3 | P4 (2); accepted at a delay of 200 to 250 ms: 99.822 %; accepted at a delay of 250 to 300 ms: 99.673 %; 3 more |
| [peak-seed-1-1f7a4c3](../../benchmarks/runs/hundred-machines/peak-seed-1-1f7a4c3.json) | fail | 324 / 334 / 344 | 0 (0) | 31.5 | inputs stamped ahead by players nearer than 250 ms: 30620; traffic to one player in a second, at most: 302.3 kbit; playing again after a lost connection, p99: 15166 ms |
| [peak-seed-21-dd88b5b](../../benchmarks/runs/hundred-machines/peak-seed-21-dd88b5b.json) | void | 324 / 339 / 366 | 1 (1) | 33.5 | the bots fell behind their script; P4 (1) |
| [peak-seed-31-1852fa6](../../benchmarks/runs/hundred-machines/peak-seed-31-1852fa6.json) | fail | 332 / 352 / 377 | 0 (0) | 43.4 | traffic to one player in a second, at most: 467.1 kbit |
| [peak-seed-35-893a1ac](../../benchmarks/runs/hundred-machines/peak-seed-35-893a1ac.json) | pass | 331 / 346 / 359 | 0 (0) | 45.4 |  |
| [peak-with-faults-seed-37-893a1ac](../../benchmarks/runs/hundred-machines/peak-with-faults-seed-37-893a1ac.json) | fail | 342 / 371 / 401 | 1 (0) | 48.2 | accepted at a delay of 250 to 300 ms: 99.856%; acknowledgement, p99: 53.5 ms; input shows in provisional state, p99: 107.1 ms; traffic to one player in a second, at most: 323.1 kbit |

## Scaling

`peak.toml` with fewer nodes, or with both crowds smaller and the pit as dense (`spawn` of 42, 30 and 22 m square). A gate has 667 players. `tools/plot_runs.py` draws
[scaling.png](../../benchmarks/scaling.png) from these, and [long-night.png](../../benchmarks/long-night.png) from `long-night.csv`. A new run's report has such figures as `cluster.growth`.

<!-- runs/scaling -->
| Run | Verdict | Finality p50 / p99 / max, ms | Late ticks (outside faults) | Server cores | What was missed |
|---|---|---|---|---|---|
| [10000-players-400-nodes-seed-52-509867d](../../benchmarks/runs/scaling/10000-players-400-nodes-seed-52-509867d.json) | pass | 323 / 333 / 338 | 0 (0) | 9.9 |  |
| [20000-players-400-nodes-seed-53-509867d](../../benchmarks/runs/scaling/20000-players-400-nodes-seed-53-509867d.json) | pass | 327 / 342 / 366 | 0 (0) | 21.3 |  |
| [40000-players-100-nodes-seed-56-509867d](../../benchmarks/runs/scaling/40000-players-100-nodes-seed-56-509867d.json) | fail | 335 / 363 / 394 | 0 (0) | 44.2 | accepted at a delay of 250 to 300 ms: 99.867%; accepted at a delay of 300 ms and more: 99.891%; input shows in provisional state, p99: 107.9 ms |
| [40000-players-32-nodes-seed-207-d19ac91](../../benchmarks/runs/scaling/40000-players-32-nodes-seed-207-d19ac91.json) | pass | 331 / 342 / 385 | 0 (0) | 44.0 |  |
| [40000-players-400-nodes-seed-45-509867d](../../benchmarks/runs/scaling/40000-players-400-nodes-seed-45-509867d.json) | fail | 340 / 374 / 402 | 1 (1) | 44.1 | P4 (1); accepted at a delay of 250 to 300 ms: 99.886%; inputs stamped ahead by players nearer than 250 ms: 35; 4 more |
| [40000-players-8-nodes-seed-54-509867d](../../benchmarks/runs/scaling/40000-players-8-nodes-seed-54-509867d.json) | fail | 338 / 364 / 384 | 0 (0) | 40.3 | input shows in provisional state, p99: 170.3 ms; traffic to one player in a second, at most: 302.3 kbit; own body shown at 30 Hz, provisional: 85.6%; true 30 nearest shown, provisional: 86.2% |
| [5000-players-400-nodes-seed-51-509867d](../../benchmarks/runs/scaling/5000-players-400-nodes-seed-51-509867d.json) | pass | 324 / 332 / 341 | 0 (0) | 6.2 |  |

## Broken records

These say nothing of the system. In seeds 41 to 43 one machine never got the program, and 41 started late. In seed 55 twenty machines offered the record of the show before, since
mended in `tools/fleet.py`; its P6 counts are the missing lanes' events.

<!-- runs/broken-records -->
| Run | Verdict | Finality p50 / p99 / max, ms | Late ticks (outside faults) | Server cores | What was missed |
|---|---|---|---|---|---|
| [peak-32-nodes-seed-55](../../benchmarks/runs/broken-records/peak-32-nodes-seed-55.json) | fail | 337 / 389 / 414 | 3 (3) | 39.4 | P4 (3); P6 (15688); accepted at a delay of 250 to 300 ms: 99.877%; 4 more |
| [peak-seed-41](../../benchmarks/runs/broken-records/peak-seed-41.json) | void | 29203 / 46103 / 46436 | 1034 (1034) | 43.9 | a machine offered no record; the crowd was split in 60 parts, but the records are of the parts [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43, 44, 45, 46, 47, 48, 49, 50, 51, 52, 53, 54, 55, 56, 57, 58, 59]; P4 (1034); players let in or turned away: 0% |
| [peak-seed-42](../../benchmarks/runs/broken-records/peak-seed-42.json) | void | 31983 / 51583 / 51983 | 1800 (1800) | 42.8 | a machine offered no record; the crowd was split in 60 parts, but the records are of the parts [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43, 44, 45, 46, 47, 48, 49, 50, 51, 52, 53, 54, 55, 56, 57, 58, 59]; P4 (1800); players let in or turned away: 0% |
| [peak-seed-43](../../benchmarks/runs/broken-records/peak-seed-43.json) | void | 31984 / 51584 / 51984 | 1800 (1800) | 42.6 | a machine offered no record; the crowd was split in 60 parts, but the records are of the parts [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43, 44, 45, 46, 47, 48, 49, 50, 51, 52, 53, 54, 55, 56, 57, 58, 59]; P4 (1800); players let in or turned away: 0% |

## A full house on one computer

`quayside rehearse scenarios/full-house.toml --nodes 400 --players-per-connection 500 --seed S --out DIR` on a quiet virtual machine of 32 cores (AMD EPYC). Its reports could not be carried off, so
[their figures](../../benchmarks/full-house-on-one-computer.csv) were copied: every guard's as judged, to three decimals. Two of four runs passed; [the journal](../a-full-house-on-one-computer.md) goes through the others.

## One computer

A shared virtual machine with 32 cores. `quayside rehearse scenarios/NAME.toml --nodes N --out DIR`, with 8 nodes for the club and gatecrash,
12 for churn and chaos, and 16 for the crush. *Shared* is `--players-per-connection 100`. The `d88012f` runs and seeds from 490 on had it to themselves: others
ran beside builds and tests, or three at once, which it cannot carry. Seeds 501 to 505 were run once each; so were 511 to 515, after small shows were given more gates, and 521 to 525. A profiler ran beside
seed 511. Of `churn` only seed 512 was finished in that series. `gatecrash` with `--gates 9` may have overlapped the end of an interrupted run.

<!-- runs/one-computer -->
| Run | Verdict | Finality p50 / p99 / max, ms | Late ticks (outside faults) | Server cores | What was missed |
|---|---|---|---|---|---|
| [chaos-seed-201-three-at-once-c579b34](../../benchmarks/runs/one-computer/chaos-seed-201-three-at-once-c579b34.json) | void | 318 / 363 / 3847 | 12 (5) | 4.0 | the bots fell behind their script; P4 (5); in-window inputs accepted: 99.832 %; 11 more |
| [chaos-seed-204-three-at-once-c579b34](../../benchmarks/runs/one-computer/chaos-seed-204-three-at-once-c579b34.json) | void | 318 / 365 / 4658 | 10 (2) | 4.0 | the bots fell behind their script; P4 (2); P7 (2); 14 more |
| [chaos-seed-206-c579b34](../../benchmarks/runs/one-computer/chaos-seed-206-c579b34.json) | fail | 312 / 328 / 3761 | 7 (0) | 4.2 | acknowledgement, p99: 52.7 ms; age of final state, p99: 483.1 ms |
| [chaos-seed-207-beside-the-tests-7c19d4f](../../benchmarks/runs/one-computer/chaos-seed-207-beside-the-tests-7c19d4f.json) | fail | 314 / 341 / 3696 | 7 (0) | 4.5 | in-window inputs accepted: 98.4 %; accepted at a delay of 0 to 50 ms: 98.8 %; accepted at a delay of 50 to 100 ms: 98.2 %; 8 more |
| [chaos-seed-501-d19ac91](../../benchmarks/runs/one-computer/chaos-seed-501-d19ac91.json) | pass | 315 / 323 / 3819 | 8 (0) | 4.9 |  |
| [chaos-seed-502-d19ac91](../../benchmarks/runs/one-computer/chaos-seed-502-d19ac91.json) | pass | 315 / 321 / 4103 | 7 (0) | 4.5 |  |
| [chaos-seed-503-d19ac91](../../benchmarks/runs/one-computer/chaos-seed-503-d19ac91.json) | fail | 314 / 321 / 3804 | 8 (1) | 4.0 | P4 (1); in-window inputs accepted: 99.877%; accepted at a delay of 50 to 100 ms: 99.880%; 5 more |
| [chaos-seed-504-d19ac91](../../benchmarks/runs/one-computer/chaos-seed-504-d19ac91.json) | fail | 315 / 324 / 3720 | 7 (0) | 5.1 | age of final state, p99: 457.5 ms |
| [chaos-seed-505-d19ac91](../../benchmarks/runs/one-computer/chaos-seed-505-d19ac91.json) | fail | 315 / 320 / 3770 | 7 (0) | 4.4 | bodies on one node with their island: 76.3% |
| [chaos-seed-511-ae7a669](../../benchmarks/runs/one-computer/chaos-seed-511-ae7a669.json) | pass | 315 / 323 / 4529 | 7 (0) | 5.1 |  |
| [chaos-seed-512-ae7a669](../../benchmarks/runs/one-computer/chaos-seed-512-ae7a669.json) | pass | 316 / 325 / 4144 | 7 (0) | 6.1 |  |
| [chaos-seed-513-ae7a669](../../benchmarks/runs/one-computer/chaos-seed-513-ae7a669.json) | pass | 316 / 322 / 4210 | 8 (0) | 6.2 |  |
| [chaos-seed-514-ae7a669](../../benchmarks/runs/one-computer/chaos-seed-514-ae7a669.json) | void | 316 / 325 / 3921 | 8 (0) | 5.5 | the bots fell behind their script; inputs stamped ahead by players nearer than 250 ms: 18; acknowledgement, p99: 137.5 ms; 2 more |
| [chaos-seed-515-ae7a669](../../benchmarks/runs/one-computer/chaos-seed-515-ae7a669.json) | fail | 316 / 438 / 3872 | 42 (35) | 5.5 | P4 (35); P7 (1) |
| [chaos-seed-521-d6a0d72](../../benchmarks/runs/one-computer/chaos-seed-521-d6a0d72.json) | pass | 313 / 317 / 3786 | 7 (0) | 3.8 |  |
| [chaos-seed-522-d6a0d72](../../benchmarks/runs/one-computer/chaos-seed-522-d6a0d72.json) | fail | 313 / 316 / 3873 | 8 (1) | 3.7 | P4 (1); P7 (1) |
| [chaos-seed-523-d6a0d72](../../benchmarks/runs/one-computer/chaos-seed-523-d6a0d72.json) | pass | 313 / 317 / 3908 | 7 (0) | 3.8 |  |
| [chaos-seed-524-d6a0d72](../../benchmarks/runs/one-computer/chaos-seed-524-d6a0d72.json) | pass | 313 / 318 / 3749 | 7 (0) | 4.2 |  |
| [chaos-seed-525-d6a0d72](../../benchmarks/runs/one-computer/chaos-seed-525-d6a0d72.json) | pass | 313 / 317 / 3733 | 8 (0) | 3.8 |  |
| [churn-seed-206-c579b34](../../benchmarks/runs/one-computer/churn-seed-206-c579b34.json) | pass | 312 / 321 / 369 | 0 (0) | 4.5 |  |
| [churn-seed-501-d19ac91](../../benchmarks/runs/one-computer/churn-seed-501-d19ac91.json) | pass | 314 / 318 / 323 | 0 (0) | 3.6 |  |
| [churn-seed-502-d19ac91](../../benchmarks/runs/one-computer/churn-seed-502-d19ac91.json) | pass | 314 / 319 / 379 | 0 (0) | 3.7 |  |
| [churn-seed-503-d19ac91](../../benchmarks/runs/one-computer/churn-seed-503-d19ac91.json) | pass | 314 / 317 / 321 | 0 (0) | 4.2 |  |
| [churn-seed-504-d19ac91](../../benchmarks/runs/one-computer/churn-seed-504-d19ac91.json) | pass | 314 / 317 / 329 | 0 (0) | 4.1 |  |
| [churn-seed-505-d19ac91](../../benchmarks/runs/one-computer/churn-seed-505-d19ac91.json) | pass | 314 / 317 / 322 | 0 (0) | 3.8 |  |
| [churn-seed-512-ae7a669](../../benchmarks/runs/one-computer/churn-seed-512-ae7a669.json) | pass | 314 / 318 / 334 | 0 (0) | 4.2 |  |
| [churn-seed-521-d6a0d72](../../benchmarks/runs/one-computer/churn-seed-521-d6a0d72.json) | pass | 313 / 315 / 322 | 0 (0) | 3.6 |  |
| [churn-seed-522-d6a0d72](../../benchmarks/runs/one-computer/churn-seed-522-d6a0d72.json) | pass | 313 / 317 / 322 | 0 (0) | 3.6 |  |
| [churn-seed-523-d6a0d72](../../benchmarks/runs/one-computer/churn-seed-523-d6a0d72.json) | pass | 313 / 317 / 327 | 0 (0) | 3.6 |  |
| [churn-seed-524-d6a0d72](../../benchmarks/runs/one-computer/churn-seed-524-d6a0d72.json) | pass | 313 / 315 / 324 | 0 (0) | 3.6 |  |
| [churn-seed-525-d6a0d72](../../benchmarks/runs/one-computer/churn-seed-525-d6a0d72.json) | pass | 313 / 316 / 322 | 0 (0) | 3.8 |  |
| [churn-without-faults-c579b34](../../benchmarks/runs/one-computer/churn-without-faults-c579b34.json) | pass | 311 / 314 / 331 | 0 (0) | 4.1 |  |
| [churn-without-faults-d88012f](../../benchmarks/runs/one-computer/churn-without-faults-d88012f.json) | pass | 311 / 313 / 323 | 0 (0) | 3.9 |  |
| [club-c579b34](../../benchmarks/runs/one-computer/club-c579b34.json) | pass | 310 / 312 / 315 | 0 (0) | 2.4 |  |
| [club-d88012f](../../benchmarks/runs/one-computer/club-d88012f.json) | pass | 311 / 312 / 316 | 0 (0) | 2.5 |  |
| [crush-c579b34](../../benchmarks/runs/one-computer/crush-c579b34.json) | void | 324 / 367 / 396 | 0 (0) | 10.8 | the bots fell behind their script; in-window inputs accepted: 96.6 %; accepted at a delay of 200 to 250 ms: 95.5 %; 3 more |
| [crush-shared-c579b34](../../benchmarks/runs/one-computer/crush-shared-c579b34.json) | void | 314 / 368 / 392 | 0 (0) | 8.3 | the bots fell behind their script; in-window inputs accepted: 99.742 %; accepted at a delay of 200 to 250 ms: 99.652 %; 4 more |
| [crush-shared-d88012f](../../benchmarks/runs/one-computer/crush-shared-d88012f.json) | pass | 313 / 318 / 326 | 0 (0) | 7.0 |  |
| [gatecrash-9-gates-seed-516-ae7a669](../../benchmarks/runs/one-computer/gatecrash-9-gates-seed-516-ae7a669.json) | pass | 315 / 321 / 332 | 0 (0) | 5.3 |  |
| [gatecrash-seed-201-three-at-once-c579b34](../../benchmarks/runs/one-computer/gatecrash-seed-201-three-at-once-c579b34.json) | void | 319 / 357 / 390 | 0 (0) | 4.4 | the bots fell behind their script; in-window inputs accepted: 99.891 %; accepted at a delay of 100 to 150 ms: 99.897 %; 11 more |
| [gatecrash-seed-202-three-at-once-c579b34](../../benchmarks/runs/one-computer/gatecrash-seed-202-three-at-once-c579b34.json) | void | 318 / 361 / 399 | 0 (0) | 4.6 | the bots fell behind their script; in-window inputs accepted: 99.760 %; accepted at a delay of 50 to 100 ms: 99.861 %; 8 more |
| [gatecrash-seed-206-c579b34](../../benchmarks/runs/one-computer/gatecrash-seed-206-c579b34.json) | fail | 313 / 328 / 344 | 0 (0) | 5.3 | accepted at a delay of 150 to 200 ms: 99.814 %; accepted at a delay of 200 to 250 ms: 99.647 %; accepted at a delay of 250 to 300 ms: 99.855 %; acknowledgement, p99: 53.5 ms |
| [gatecrash-seed-490-974ef89](../../benchmarks/runs/one-computer/gatecrash-seed-490-974ef89.json) | pass | 314 / 321 / 335 | 0 (0) | 5.0 |  |
| [gatecrash-seed-490-d19ac91](../../benchmarks/runs/one-computer/gatecrash-seed-490-d19ac91.json) | pass | 314 / 319 / 324 | 0 (0) | 4.7 |  |
| [gatecrash-seed-501-d19ac91](../../benchmarks/runs/one-computer/gatecrash-seed-501-d19ac91.json) | pass | 315 / 322 / 399 | 0 (0) | 5.2 |  |
| [gatecrash-seed-502-d19ac91](../../benchmarks/runs/one-computer/gatecrash-seed-502-d19ac91.json) | pass | 314 / 322 / 379 | 0 (0) | 4.6 |  |
| [gatecrash-seed-503-d19ac91](../../benchmarks/runs/one-computer/gatecrash-seed-503-d19ac91.json) | fail | 315 / 322 / 376 | 0 (0) | 5.9 | accepted at a delay of 250 to 300 ms: 99.881% |
| [gatecrash-seed-504-d19ac91](../../benchmarks/runs/one-computer/gatecrash-seed-504-d19ac91.json) | pass | 315 / 324 / 441 | 2 (0) | 5.5 |  |
| [gatecrash-seed-505-d19ac91](../../benchmarks/runs/one-computer/gatecrash-seed-505-d19ac91.json) | fail | 315 / 324 / 420 | 1 (1) | 5.0 | P4 (1); accepted at a delay of 100 to 150 ms: 99.875%; accepted at a delay of 150 to 200 ms: 99.809%; 4 more |
| [gatecrash-seed-511-ae7a669](../../benchmarks/runs/one-computer/gatecrash-seed-511-ae7a669.json) | void | 315 / 324 / 355 | 0 (0) | 6.2 | the bots fell behind their script |
| [gatecrash-seed-512-ae7a669](../../benchmarks/runs/one-computer/gatecrash-seed-512-ae7a669.json) | fail | 316 / 328 / 384 | 0 (0) | 7.2 | accepted at a delay of 200 to 250 ms: 99.664%; accepted at a delay of 250 to 300 ms: 99.511% |
| [gatecrash-seed-513-ae7a669](../../benchmarks/runs/one-computer/gatecrash-seed-513-ae7a669.json) | void | 316 / 320 / 332 | 0 (0) | 6.5 | the bots fell behind their script |
| [gatecrash-seed-514-ae7a669](../../benchmarks/runs/one-computer/gatecrash-seed-514-ae7a669.json) | void | 316 / 323 / 330 | 0 (0) | 6.2 | the bots fell behind their script |
| [gatecrash-seed-515-ae7a669](../../benchmarks/runs/one-computer/gatecrash-seed-515-ae7a669.json) | pass | 316 / 321 / 358 | 0 (0) | 6.4 |  |
| [gatecrash-seed-521-d6a0d72](../../benchmarks/runs/one-computer/gatecrash-seed-521-d6a0d72.json) | pass | 313 / 315 / 354 | 0 (0) | 4.0 |  |
| [gatecrash-seed-522-d6a0d72](../../benchmarks/runs/one-computer/gatecrash-seed-522-d6a0d72.json) | pass | 313 / 328 / 395 | 0 (0) | 4.3 |  |
| [gatecrash-seed-523-d6a0d72](../../benchmarks/runs/one-computer/gatecrash-seed-523-d6a0d72.json) | pass | 313 / 338 / 383 | 0 (0) | 4.6 |  |
| [gatecrash-seed-524-d6a0d72](../../benchmarks/runs/one-computer/gatecrash-seed-524-d6a0d72.json) | fail | 313 / 318 / 414 | 1 (1) | 4.7 | P4 (1) |
| [gatecrash-seed-525-d6a0d72](../../benchmarks/runs/one-computer/gatecrash-seed-525-d6a0d72.json) | pass | 313 / 318 / 356 | 0 (0) | 4.3 |  |

### Players for each core, and the whole crowd's share

`scenarios/ten-thousand.toml`: 10,000 players at 10 inputs a second, no connection shared, `--nodes 16`, and the gates that each commit chooses. The three ran in turn on a quiet machine of 32 cores
(AMD EPYC), with seeds 7301, 7302 and 7303. All nine passed. Their reports could not be carried off, so the figures were copied.

| Commit | Server cores | Of those, gates | Players for each server core | kbit/s to a player, p50 |
|---|---|---|---|---|
| e44e145, the baseline | 9.44, 9.26, 9.24 | 6.79, 6.62, 6.57 | 1,059, 1,080, 1,082 | 264 |
| da19fbc | 12.84, 12.82, 12.66 | 9.56, 9.49, 9.42 | 779, 780, 790 | 203 |
| da19fbc, with the whole crowd neither encoded nor asked for | 13.10, 12.92, 12.66 | 9.52, 9.42, 9.27 | 764, 774, 790 | 139 |

**That is 0.72 times the baseline, and the aim of 1.1 is missed.** Gates take 2.9 cores more, and sim nodes 0.6. Each player now has two connections, 8% more datagrams pass, and gates have 20 threads where the baseline had 12 processes;
we have not measured what each of those costs. The whole crowd is not the cause: it adds nothing that these runs can see (-0.8% of the server's cores at the median, against a limit of 15%).

At 30 inputs a second both commits overloaded the machine, and all runs were void: the baseline gave 829, 782 and 764 players for each core, and 98a5b53, before the whole crowd was sent, 790, 752 and 758.

We measured again on a4513a3, on a computer of the same kind, with seeds 8501, 8502 and 8503. This time each commit also ran with fewer gates. No run had a late tick. All passed, but for the three without the whole crowd, which missed only the guard that it is shown.

| Commit | Gates | Server cores | Of those, gates | Players for each server core | kbit/s to a player, p50 |
|---|---|---|---|---|---|
| e44e145 | its default, 12 | 9.66, 9.60, 9.52 | 6.93, 6.88, 6.81 | 1,036, 1,042, 1,050 | 264 |
| e44e145 | `--gates 9` | 9.07, 9.40, 8.70 | 6.42, 6.67, 6.19 | 1,103, 1,064, 1,150 | 264 |
| a4513a3 | its default, 5 | 14.27, 13.03, 13.55 | 10.69, 9.80, 10.15 | 701, 768, 738 | 203 |
| a4513a3 | `--gates 3 --gate-threads 4` | 13.22, 12.43, 12.69 | 9.74, 9.20, 9.35 | 757, 804, 788 | 202 |
| a4513a3, with the whole crowd neither encoded nor asked for | its default, 5 | 12.93, 13.09, 13.22 | 9.57, 9.67, 9.78 | 773, 764, 756 | 139 |

**At the medians that is 0.71 times the baseline, both by default and with fewer gates: still a miss, and no better than da19fbc.** By default, gates take 3.3 cores more and sim nodes 0.6.
The whole crowd takes 3.4% of the server's cores at the medians (9.4, -0.5 and 2.4% seed by seed), against the limit of 15%.

### The headliner

`quayside rehearse scenarios/headliner.toml --nodes 16 --players-per-connection 200 --seed S` on da19fbc and the same machine. **All three runs failed.** In each, all 22,005 joined, every player was sent the performers,
no cue was missed, and the whole crowd's error was 38.5 cm at p99. No tick was final later than 333 ms: the late ones were late on their way to a player.

| Seed | Server cores | Late ticks (P4) | Worst final age after warm-up, ms | A ban holds, p50 / max, ms | Guards missed |
|---|---|---|---|---|---|
| 7401 | 15.0 | 98, from 46 s on | 838 | 27 / 60 | acknowledgement, p99: 87.1 ms; age of provisional state, p99: 109.5 ms; input shows, p99: 126.3 ms. The rest of the list was not copied, but 43 final ticks were skipped, and traffic reached 310 kbit. |
| 7402 | 14.5 | 27, at 8 to 9 s and from 49 s | 654 | 31 / 62 | age of final state, at worst; traffic to one player in a second: 307.1 kbit |
| 7403 | 14.2 | 2, while the crowd joined (525 ms) | 426 | 25 / 58 | none |

On af8dd29, with `--players-per-connection 100` on a quiet computer of 32 cores, **two runs passed and one failed.** In each, all 22,005 joined, every judged guard held, every player was sent the performers, no cue was missed,
and the whole crowd was shown in full, 37.3 to 37.5 cm out at p99. The figures were copied from the reports.

| Seed | Verdict | Late ticks (P4) | Finality p50 / p99 / max, ms | Guards held | Server cores (gates) | kbit to a player in a second, at most | A ban holds, p50 / max, ms |
|---|---|---|---|---|---|---|---|
| 8401 | pass | 0 | 315 / 320 / 329 | 42 of 42 | 14.46 (9.06) | 287.9 | 44 / 77 |
| 8402 | pass | 0 | 314 / 319 / 321 | 42 of 42 | 14.06 (8.81) | 289.5 | 38 / 72 |
| 8403 | **fail** | 5 | 315 / 320 / 351 | 43 of 43 | 14.54 (9.12) | 289.5 | 61 / 94 |

In the failed run five ticks from 12.2 s, during the warm-up, were final on time but were each never sent to one player. A tick had taken 380 ms at 11.8 s. We have not traced it.
The same three seeds also ran in turn with these on a build whose gates [do not prefetch players](../what-a-player-costs.md#tricks-that-had-to-pay-again). Those all passed, with no late tick and 15.12, 14.42 and 14.29 server cores.

With the same options, 97cc1e8 and d7c8c3d then ran in turn. **Again two of three passed.** No cue was missed, and on d7c8c3d every player was sent the performers.

| Seed | 97cc1e8: late ticks; server cores | d7c8c3d: verdict | Late ticks | Worst finality, ms | Server cores | A ban holds, at most, ms |
|---|---|---|---|---|---|---|
| 8501 | 21; 14.07 | pass | 0 | 334 | 15.01 | 73 |
| 8502 | 366; 14.27 | **fail** | 11 | 336 | 15.02 | 119 |
| 8503 | 3; 14.23 | pass | 0 | 355 | 14.77 | 75 |

In the failed run a gate sent ticks up to 600 ms late from 69.4 s, and the coarse grid had a gap of 2,010 ms. The computer is virtual, and its host kept it waiting most in that run, but we have not shown that to be the cause.
The newer commit takes about 5% more cores.

## Eight cores

The same commands, with `--seed`, each run alone on a virtual machine of 8 cores, bots included. In `chaos.toml` only the killing of every
process makes ticks late, and finality is back 517 to 616 ms after they return. `long-night` had 8 nodes and 10 players to a connection.

<!-- runs/eight-cores -->
| Run | Verdict | Finality p50 / p99 / max, ms | Late ticks (outside faults) | Server cores | What was missed |
|---|---|---|---|---|---|
| [chaos-seed-301-c579b34](../../benchmarks/runs/eight-cores/chaos-seed-301-c579b34.json) | fail | 312 / 318 / 3725 | 7 (0) | 2.5 | playing again after a lost connection, p99: 4074 ms |
| [chaos-seed-302-c579b34](../../benchmarks/runs/eight-cores/chaos-seed-302-c579b34.json) | fail | 312 / 324 / 3821 | 8 (0) | 2.8 | traffic to one player in a second, at most: 422.3 kbit; playing again after a lost connection, p99: 2682 ms |
| [chaos-seed-303-c579b34](../../benchmarks/runs/eight-cores/chaos-seed-303-c579b34.json) | fail | 312 / 318 / 3804 | 7 (0) | 2.7 | playing again after a lost connection, p99: 2206 ms |
| [chaos-seed-304-c579b34](../../benchmarks/runs/eight-cores/chaos-seed-304-c579b34.json) | fail | 312 / 319 / 3664 | 7 (0) | 2.4 | playing again after a lost connection, p99: 3879 ms |
| [chaos-seed-305-c579b34](../../benchmarks/runs/eight-cores/chaos-seed-305-c579b34.json) | fail | 312 / 330 / 3836 | 7 (0) | 3.0 | acknowledgement, p99: 63.5 ms; age of final state, p99: 537.5 ms; playing again after a lost connection, p99: 5487 ms |
| [churn-seed-301-c579b34](../../benchmarks/runs/eight-cores/churn-seed-301-c579b34.json) | pass | 310 / 311 / 314 | 0 (0) | 2.1 |  |
| [churn-seed-302-c579b34](../../benchmarks/runs/eight-cores/churn-seed-302-c579b34.json) | pass | 311 / 314 / 316 | 0 (0) | 2.8 |  |
| [churn-seed-303-c579b34](../../benchmarks/runs/eight-cores/churn-seed-303-c579b34.json) | pass | 311 / 313 / 315 | 0 (0) | 2.7 |  |
| [churn-seed-304-c579b34](../../benchmarks/runs/eight-cores/churn-seed-304-c579b34.json) | pass | 311 / 313 / 314 | 0 (0) | 2.5 |  |
| [churn-seed-305-c579b34](../../benchmarks/runs/eight-cores/churn-seed-305-c579b34.json) | pass | 311 / 314 / 317 | 0 (0) | 2.9 |  |
| [gatecrash-seed-301-c579b34](../../benchmarks/runs/eight-cores/gatecrash-seed-301-c579b34.json) | pass | 311 / 317 / 321 | 0 (0) | 2.5 |  |
| [gatecrash-seed-302-c579b34](../../benchmarks/runs/eight-cores/gatecrash-seed-302-c579b34.json) | pass | 311 / 318 / 325 | 0 (0) | 2.6 |  |
| [gatecrash-seed-303-c579b34](../../benchmarks/runs/eight-cores/gatecrash-seed-303-c579b34.json) | pass | 312 / 319 / 325 | 0 (0) | 2.7 |  |
| [gatecrash-seed-304-c579b34](../../benchmarks/runs/eight-cores/gatecrash-seed-304-c579b34.json) | pass | 311 / 319 / 325 | 0 (0) | 2.6 |  |
| [gatecrash-seed-305-c579b34](../../benchmarks/runs/eight-cores/gatecrash-seed-305-c579b34.json) | fail | 311 / 321 / 329 | 0 (0) | 2.7 | inputs stamped ahead by players nearer than 250 ms: 20 |
| [long-night-seed-21-b5dfb76](../../benchmarks/runs/eight-cores/long-night-seed-21-b5dfb76.json) | fail | 315 / 323 / 369 | 0 (0) | 3.6 | inputs stamped ahead by players nearer than 250 ms: 1; input shows in provisional state, p99: 100.3 ms |

## The full house on a hundred machines, as the benchmarks last gave it

d39c311a played `peak.toml` twice, with 400 sim nodes on 51 shared machines, some of which lost half their time to their hosts.
Finality was 383 ms at the median and 563 at worst, and 391 and 473 of 1,800 ticks were late. About 2,100 of the 40,000 joins were refused, and the server took 75 cores. Those reports were not kept.

An earlier build played whole shows: 40,000 players on 97 shared virtual machines of 4 cores: 13 for the log, 16 for 400 sim nodes, and 68 for gates of two threads.
Bots run on their gates' machines and on two more, over emulated lines. **All three runs failed their check.**

    quayside fleet plan scenarios/full-house.toml --hosts ... --nodes 400 --gates 68 --gate-threads 2 \
        --log-machines 13 --gate-machines 68 --witness-machines 2 --out plan

| | [Seed 601](../../benchmarks/runs/with-partners/hundred-machines/f-full-house-seed-601-9d24517.json) | [Seed 602](../../benchmarks/runs/with-partners/hundred-machines/f-full-house-seed-602-9d24517.json) | [Seed 603](../../benchmarks/runs/with-partners/hundred-machines/f-full-house-frozen-gates-seed-603-9d24517.json), with gates paused for 250 ms | Limit |
|---|---|---|---|---|
| Finality p50 / p99 / worst, ms | 335 / 369 / 408 | 341 / 375 / 433 | 340 / 374 / 405 | 400 |
| Late ticks, of 9,000 | 77 | 85 | 54 | 0 |
| Guards missed | 8 | 6 | 9 | 0 |
| Acknowledgement p99, ms | 59 | 71 | 67 | 50 |
| Inputs accepted from 250 to 300 ms away | 99.82% | 99.67% | 99.67% | 99.9% |
| Most sent to a player in a second, kbit | 302 | 294 | 298 | 300 |
| Server cores | 73.4 | 76.4 | 75.7 | |
| Traffic between machines, bots included, MB/s | 454 | 501 | 485 | Aim: 350 |

### Where the cores go

The same scenario on 100 such machines with 60 gates ([report](../../benchmarks/runs/with-partners/hundred-machines/d-full-house-5d9831c.json)).
These machines were slow, and quick ones need about two thirds as many cores.

| Parts | Cores | |
|---|---|---|
| 60 gates | 59 | 667 players each. Over a fifth of a core for each gate is fixed cost |
| 400 sim nodes | 9.1 | 27 own bodies |
| 4 shards and the control group, of 3 replicas each | 4.4 | |
| Directors | 0.5 | |
| Archives | 0.1 | About 1 byte is stored for each input |

### Other sizes

`peak.toml` with 10,000, 20,000 and 40,000 players, on those machines:

![Finality, cores and traffic against players, with 60 gates and with gates in proportion](../../benchmarks/growth.png)

`hundred-thousand.toml` overloads 44 gate machines. 84,000 players get in, and 2,102 of 2,700 ticks are late, though the log keeps up.
The bots fall behind too, so [that run](../../benchmarks/runs/with-partners/hundred-machines/e-hundred-thousand-draft.json) is void.


## In turn with 0b2181b5

Three seeds each, on one computer of 32 cores. [The first comparison](../../benchmarks/runs/in-turn-f40498a0.json) had a busy host, and 8 of its 21 shows were void, of both builds.
In [the second](../../benchmarks/runs/in-turn-b4fa386e.json), `ten-thousand` took 9.6, 8.8 and 8.6 cores on 0b2181b5, and 9.2, 8.6 and 8.2 on b4fa386e. That is within the noise, and so is `noisy-neighbours`.
`club`, and one `chaos` of two, each missed one guard there. [Both had passed](../../benchmarks/runs/in-turn-5aecc60d.json) on other seeds, and the older build did not play these, so we cannot say whether that is new.
