# What following the crowd costs

Every gate decodes, indexes and codes everyone, which we took for half a core at a full house. `cargo bench --bench indexing` times it on stepped crowds, with a cold cache. In ms a tick, one run each on a busy computer:

| Bodies | Decode | Index final | Index provisional | Code, before | Code, now | Memory |
|---|---|---|---|---|---|---|
| 40,000 | 1.0 | 0.5 | 0.7 | 0.7 | 0.6 | 0.57 GB |
| 100,000 | 2.7 | 1.4 | 2.1 | 7.7 | 3.9 | 1.5 GB |

So at a full house it is a tenth of a core here. The rest is probably the backend's 3,000 messages a second, which were not profiled on shared machines.

## The coder

Twelve districts overlap, and each looked up every member's past by itself, and had a trial delta to choose the level. What depends only on a body is now worked out once, and only the two districts that swerve most have a trial.
That is still a pure function of final state, and a crowd of one district has the bytes that it had. The two changes were not timed apart. By the profile the trials were about half of the gain.

## What was not kept

| Option | |
|---|---|
| Code the far crowd on two machines for all gates | Not built. A gate makes keys, leaps and fine places from each district's state, and to decode that is the same walk through the model as to code it. To ship them all is about 100 kB a tick by arithmetic, or 270 MB/s from two machines to 90 gates |
| Decode and index only what a gate's players need | Not built. 1,100 players, wherever they stand, have over half of a full house among their 30 nearest, and nearly all among their next 200. It needs gates that are chosen by place |
| xxh3 for a scene's checksum, and leavers removed in runs | 0.96 ms against 1.02, which is noise |

Decoding is 13 ns for a body, and an index 13 to 18. To read and write their bytes once would take about 4 and 6. So a third is the floor, and would save 2 of a full house's 51 cores. Fewer gates save more. A gate's work still grows with the whole crowd.

## A plan's handoffs

A lot with over four times its share is still relieved in one plan. At first it was not: of 13,000 in one lot of nine, 9,000 stayed, and most lots were empty. Otherwise:

A plan now stops moving placement units after 4,000 bodies, or a twentieth of a larger crowd. Islands are still made whole, and unwanted lots emptied, so it is no strict bound. `placement 1 house`:

| Limit | Most in a tick: while they join, and later | Handoffs a second | Largest lot at p99, over the mean |
|---|---|---|---|
| None | 8,165; 2,740 | 1,964 | 1.39 |
| 2,000 | 4,653; 3,869 | 2,082 | 1.57 |
| **4,000** | 4,087; 3,978 | 2,274 | 1.48 |

We had hoped that it would also bring `standing` under 2,500 handoffs a second. Even with 2,000 it has 2,990. Those are not passed to and fro: as the crowd packs, an island of a whole lot's size forms, is made whole, and is cut again 2 s later.
