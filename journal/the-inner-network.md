# The inner network

A tick's last hundred milliseconds cross four hops: seal, lane, director, gate. Parts already expect messages to be
lost and ask again, so the network owes them only speed, and must never make a sender wait.

**TCP, on the part's own thread.** UDP lost half its packets between two small VMs before the design was begun, and TCP
did not. Each part polls its own sockets with `mio`, so a message costs one wake-up and no hand-over between threads.
Connections are dialled on first use, and either side sends on the newest. We did not build an async version to compare.

The figures below were taken on a 32-core computer that other work kept at a load of 30 to 60. Variants were run
alternately; trust the ratios.

## After a cut, TCP stays silent for about as long again

A rehearsed `cut` drops messages above TCP, so it cannot show this. We ran `up` in a network namespace of its own, took
its loopback down, and timed from bringing it up again until final ticks moved. Two runs each, in ms:

| Cut for | 2 s | 4 s | 7 s |
|---|---|---|---|
| TCP's defaults | 1,244 and 1,202 | 3,156 and 2,747 | 6,665 and 6,750 |
| Give up after 700 ms unacknowledged, and dial again | 135 and 71 | 129 and 198 | 222 and 503 |

The defaults would break P7 after any cut of a few seconds. The loser is the mesh without its call of
`set_tcp_user_timeout`. The price is that parts must be less than 250 ms apart, round trip, as a call is given up by then.

## Large messages

A checkpoint or a snapshot is megabytes, and a seal may be right behind it. Median round trip of a small message that is
sent just after a large one (`cargo run --release --example mesh_echo`), three runs each, in ms:

| Behind | 2 MiB | 16 MiB |
|---|---|---|
| One connection (`BULK_FROM` out of reach) | 5, 6, 5 | 44, 47, 55 |
| A second one for messages over 256 KiB | 3, 3, 2 | 21, 20, 22 |
| ... and the frame moved into the queue, not copied | 2, 2, 1 | 7, 6, 6 |

We expected the second connection to remove the wait, and it only halved it: the rest was our own copying. What is left
is mostly encoding, which is still on the part's thread. With nothing large about, a round trip took 9 to 89 µs.

## Stale is worse than lost

A sender drops what has waited for 300 ms, and gives the kernel little, because what the kernel has cannot be taken back.
A process that finds that it was stopped for over a second hangs up on everyone, which throws away what piled up for it.

## Idle nodes

400 idle sim processes used 0.74 of a core between them and woke 18 times a second each. Each had 2.3 MB of its own and
13 MB resident. Their chatter cost the three control replicas and three directors about 0.35 of a core more than four
nodes did. Nearly all of it is heartbeats and pulls; the clock is 3 questions a second for each process.

## Fuzzing

10 million inputs each to the targets for the mesh's frames, players' packets, tickets and the archive's files found
nothing. They began with no corpus, and ran without a sanitizer, with overflow checks on.
