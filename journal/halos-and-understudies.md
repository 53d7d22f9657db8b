# Halos, understudies, and the size of a lot

## Knowing that a halo is complete

A time-out would sooner or later give a wrong answer. The choices, on paper:

1. **Everyone tells everyone,** if only "nothing". 48 lots with two lanes each make 270,000 messages a second.
2. **Neighbours are named in the plan.** A plan must outlast a director's death, say two seconds, in which two bodies can close by 24 m.
   Everyone in the pit would be everyone's neighbour.
3. **Each announcement carries a rectangle for each lot, three ticks ahead.** The margin is 0.6 m. A lane that lacks it is already waiting for a late
   tick, so it costs no time.

We built the third. Handoffs were the catch: a taker's rectangle must cover bodies that it does not have yet. So orders are sealed 200 ms before
their tick's window closes, and a lane reports where its bodies are *by the lot that they will be in*. Then a handed-off body is just part of
the taker's halo. Rectangles are crude, but a bad one costs only traffic.

## Two copies

If every lane sent its halo to both lanes of each neighbour, traffic would be four times one copy's. Instead owners send to owners and understudies
to understudies, and a lane asks the other side after 12 ms. There is time for that only because [a halo has a whole tick to arrive](a-tick-in-two-halves.md).
We did not build the fourfold way.

## Built both ways

`peak.toml` on 100 machines, **one run each**, with the switches of commit 92e2fe0. The machines slowed as we went (gates took 24 cores for the same work
in the first row, and 28 to 30 in the next three), and the first row was void because its bots started late. So trust the sim cores and the traffic
more than the lags.

| | Owners | Sim cores | Between machines, MB/s; packets a second | Stepped p99 / max, ms | Final p99 / max, ms | Late ticks after warm-up |
|---|---|---|---|---|---|---|
| **Lots of 850, understudies, gates by place** | 48 | 6.4 | 641; 415,000 | 321 / 330 | 339 / 366 | 0 |
| No understudies | 48 | 6.3 | 432; 353,000 | 346 / 413 | 364 / 431 | 2 |
| Lots of 250 | 160 | 17.0 | 910; 993,000 | 343 / 462 | 383 / 488 | 9 |
| Lots of 2,500 | 16 | 4.8 | 394; 207,000 | 330 / 369 | 349 / 387 | 0 |
| Gates dealt in turn | 47 | 8.6 | 1,815; 352,000 | 333 / 347 | 361 / 375 | 0 |

- **Understudies stay.** Without them one node's stall made two ticks late within a minute (sealed at 312 ms, stepped at 413). In the four
  five-minute runs with them, none of the five worst ticks waited for a lane. They cost about half as much traffic again.
- **Small lots lose on every count.** We had thought of 400 nodes as 400 lots of 100. Each lane pulls every shard and reports to every director in
  every tick, so the log pays for lots, and the worst ticks waited for a seal.
- **Large lots are cheaper still,** at no cost in lag that one run can show, but a node then takes 92 MB of its 100, and one core's stall hides more of
  the crowd. We took **1,500**, the largest at which the budget for whole islands stays what it was. A full house has 27 lots, and a node takes 49 to 53 MB.
  With 14,000 players on one computer, sim nodes took 2.9 cores against 3.6 (one run each, on a busy computer, and the allocator differed too).
- **Gates by place** need a third of the traffic of gates dealt in turn, and were not overloaded for the whole run, as those were. Only the bots
  choose gates by place so far: a real login service would have to do the same.
