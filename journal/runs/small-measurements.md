# Small measurements

Runs of the page, the fuzzers, the step and the tests, up to d39c311a.

## The page at a full house

The real physics and encoder recorded 40,000, which went through the client's decoder to a page that was also in a live demo of 300. Chromium drew 60 pictures a second at
the highest quality, doing all but the rasterising, on a busy server. Times are the processor time of the page's thread for one picture, from one run.

| From | The 40,000 add | Whole picture | In full, coarse, and as two triangles | Triangles | Draw calls |
|---|---|---|---|---|---|
| the pit | 3.1 ms | 5.7 ms | 647, 3,383, 35,116 | 913,000 | 38 |
| the stage | 2.3 ms | 7.4 ms | 665, 3,810, 34,982 | 967,000 | 34 |
| the air | 2.3 ms | 5.3 ms | 0, 6, 39,994 | 107,000 | 35 |

Decoding takes another 1.9 ms a tick, in the worker. Lower qualities draw fewer in full, and never fewer people. No graphics card has been tried.
[The journal](../drawing-everyone.md) has what else was tried.

On a quiet computer of 32 cores, in three runs, the 40,000 added 2.7 to 4.1 ms from the pit, 2.5 to 3.1 ms from the stage and 1.8 to 2.0 ms from the air.
Decoding took 2.2 to 3.0 ms. The limit is 4 ms, so one of those runs missed it.

## Fuzzing

Two targets are for the log. `log_entries`, for what is inside entries and snapshots, has run 10 million inputs. `log_files` damages a
real file and opens it, which is slow unless it is held to one core and `TMPDIR` is in memory. So run, it has had 10 million too. [It found two faults](../a-disk-that-rots.md).
`mesh`, `packets`, `session`, `http3` and `gate_port` ran 10 million inputs each again on 87a7035, after their decoders had changed, and found nothing.
Shorter runs just before e35f676 found nothing either: `packets` 5 million inputs, `mesh` 4.5, `log_entries` 2, `archive` 0.8, `session` 0.7, `whole_crowd` 0.2 and `api` 0.1.

## The step, under earlier rules

`quayside bench step --bodies N [--crowd press|riot|wander] [--piece N]` times both halves of a tick on
one thread. This table is from before the crowd had its present rules, which cost more: see
[benchmarks/rapier](../../benchmarks/rapier/README.md) for a step of today. These are medians on a 2.6 GHz Xeon with AVX-512 that was busy with other work. A pit that presses
is started in the half disc that it ends in, so the run of 200,000 takes 19 s in all.

| Crowd | Contacts | ms a step | ns a body |
|---|---|---|---|
| 8,000 press | 21,851 | 0.70 | 88 |
| 20,000 press | 55,349 | 2.1 | 105 |
| 50,000 press | 139,533 | 7.0 | 141 |
| 200,000 press | 562,203 | 40 | 201 |
| 20,000 riot | 50,189 | 3.8 | 190 |
| 20,000 wander, one to the square metre | 7,109 | 1.5 | 74 |
| A piece of 100 of the 8,000, or of the 20,000, with its halo | | 0.025, 0.029 | 253, 290 |

When last compared, under the first version of the rules, an advance of 8,000 took 88 ns a body with AVX-512, 98 with
AVX2, 134 with SSE2 and 270 without SIMD. A warm step allocates nothing (`crates/world/src/tests/allocation.rs`).
[benchmarks/rapier](../../benchmarks/rapier/README.md) sets it beside Rapier 3D.

A body in a crowd of 200,000 cost 2.3 times one of 8,000. A body in a piece of 100 cost 2.8 times one of 20,000, where we aimed for twice.

Against Rapier we wanted a lead of 20 times, and aimed for 30. Before the step [worked on many bodies at once](../finishing-the-crowd.md#the-step) it led the
cheapest setting by 21.3 times on an EPYC, and by 17.6 on a Xeon, where it has not been timed since. Without AVX-512 that change gains half as much.

## Overlap along cuts

In 34 rehearsals, the p99 overlap along cuts ranged from 1.1 cm less than elsewhere to 0.4 cm more. The check allows 1 cm more.

## Barriers built during a show

Ten barriers were built in the amphitheatre's pit, 1.5 s apart, while 965 players played its scenario. No tick was late, and the slowest was final after 337 ms
([the report](../../benchmarks/runs/amphitheatre.txt)).

## A shove's wave on a cluster

With 7,000 bots, about 390 shoved eight times, 7 s apart ([the report](../../benchmarks/runs/shove-wave.txt)). On average those 8 m ahead moved
29 cm toward the stage, give or take 12, between 1.4 and 4.6 s after a shove. One shove alone is lost in the sway: an earlier run with 4,000 bots read 5, 22 and 0 cm, and up to 17 with no shove.

## What the tests cost

CPU time on a busy 32-core computer, without building. The first row uses every core that it is given (`RAYON_NUM_THREADS` limits that).

| | CPU seconds | |
|---|---|---|
| The simulator | 7,000 | The largest is `a_thousand_shows_keep_every_promise` |
| Real processes (`crates/quayside/tests`) | 310 | They mostly wait: 5 minutes one at a time. Up to four run at once, one for every four cores |
| `cluster`'s own tests, with the model and the adversary | 160 | |
| The other crates | 400 | Half is the crowd's behaviour, in `world` |
| `audit/run --safety` | 140 | 100 s by the clock |
| `audit/run quick` | | The stories of `audit/quick.txt`, up to eight at once |
