# Cheaper frames, with the same bytes

## The problem

Gates take three quarters of the server's cores. In a prototype's profile of a real frontend, with 800 players a thread, the frontend took 877 µs of CPU for each player and second.
Transport took 591 of that, and the gate's own logic about 220. The largest parts of the logic were packing views (67), filling packets with the whole crowd (44),
choosing and gathering (30) and the search for neighbours (24).

This page is about changes that alter no byte that a player is sent, and no timing.

## How it was measured

`cargo bench -p quayside-gate --bench fan_out -- 1000` serves 1,000 players in a crowd of 40,000. It used to give one figure of wall time, for bodies that had only just arrived and never
jumped or turned. It now gives the thread's CPU time by stage for a lively crowd, and a checksum of one second's packets.

The variants ran in turn under `taskset`, on each of three cores, in a different order on each. The computer was a Xeon with AVX-512 and 32 virtual cores, at a load of about 50, so trust only ratios.
No change touches the backend's hot path, so its time shows how disturbed each run was. The last column is corrected by it.

| Variant | Frames, µs a player-second | Gain | Corrected | Kept |
|---|---|---|---|---|
| Before | 416, 387, 386 | | | |
| Vector packer alone | 300, 287, 296 | 26% | 27% | Yes |
| Prefetching alone | 357, 370, 378 | 7% | 8% | Yes |
| **Both** | **261, 271, 261** | **33%** | **34%** | |
| Both, and the fine layer by table | 246, 249, 257 | 37% | 36% | No |

These ran a few minutes later:

| Variant | Frames, µs a player-second |
|---|---|
| Before | 399, 418, 413 |
| The fine layer by table, alone | 382, 389, 388 |
| Vector packer alone, held to AVX2 | 289, 292, 295 |
| Vector packer alone, held to SSE 4.2 | 312, 312, 314 |

Every run gave the same checksum, and 991 bytes a frame. A whole frontend gains much less, as most of it is transport: the prototype saw 3 to 7% from the packer and 1 to 4% from prefetching.

## The vector packer

The old packer turned each record into a view, looked it up in the frame's last list, sorted the strangers and wrote each field. The new one (`wire/src/frame/columns.rs`) takes records, and works
on columns of their words. It ranks them by counting lower keys, which needs no branch, and builds each view's code in a lane. Only moving a record to its place, and appending its bits, go one at a time.

The prototype's bytes differed in one case. The old packer looked a body up by the low 12 bits of its number, so of two that clash only the last could be written as a change. The prototype compared whole numbers,
and so found both. That cannot show below 4,096 bodies, but would at a full house. The new packer keeps the old rule.

The old packer is now only a test's reference. On 50,000 seeded lists, with clashes, doubles and the highest numbers, both give the same bytes in scalar code, SSE2, SSE 4.2, AVX2 and AVX-512.
The worry that counting keys would lose to a sort with only four lanes was wrong. AVX-512 is no faster than AVX2 here. Nothing ran on ARM.

## Prefetching

Between two frames of one player, all that is theirs leaves the core's cache. A round now asks for memory in three steps, each of which reads only what the step before asked for:
the `Player` three frames ahead, the `Viewer` and the starts of the index's rows two ahead, and the runs of bodies one ahead.

The prototype's bench gained about 24% from this, on an EPYC. Here it is 8%. The cause of the difference was not found.

## What did not pay, or was not done

- **The fine layer by table.** This cuts a disc from a table of half widths, in one pass where there are two, and copies runs in blocks of 32 bytes. It gains 2 to 3% of this stage once corrected, and the prototype could
  not tell it from noise in a whole frontend. It also needs a second way to cut discs, as the table ends at a radius of 32.
- **Routing each answer to its own thread** was not built. It is not neutral in timing: `Relay::settle` takes another thread's answers as a sign that the leader lives, and every batch names the leader.
  A thread that gets none of a batch's answers must still be told both, or it will probe the followers sooner than it does now.

## The distance from the roofline

The floors are the prototype's estimates, from 3 GHz and 6 to 10 ns for a cache line that was asked for ahead.

| Stage | Floor, µs a player-second | Before | Now |
|---|---|---|---|
| Frames: search 6, choosing 4, packing 4, whole crowd 3, the loop and budgets 2 | 19 | 21 times | 14 times |
| Reading inputs | 1 | 16 times | 16 times |

The load inflates these: the prototype's bench of the unchanged code took half as long. On that computer frames would be an estimated 7 times their floor. The next things to try are to seed a tick's final search from
its provisional one, to split `Player` and `Viewer` (over 1,100 bytes each) into hot and cold parts, and to put slots in place of the relay's hash tables.
