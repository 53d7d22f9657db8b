# Guards that were missed for a reason

## The problem

[The first full house with partners](a-full-house-with-partners.md) missed seven guards. Traffic is one. These are the other six, and we wanted to know which of them were more than slow machines:

| Guard | Full house | What we found |
|---|---|---|
| An input missing from provisional state, 100 ms at worst | 140 | A bug, for newcomers |
| Accepted from 250 to 300 ms away, 99.9% | 99.75 | Inputs that missed the seal, and perhaps clocks |
| Age of final state, 500 ms at worst | 526 | Frames held ticks back, and bots read late |
| Own body at 30 Hz, 99% | 98.6 | Probably a gate's wait for the slowest lot |
| An input shows at the player, p99 100 ms | 111 | Probably the same |
| Acknowledgement, p99 50 ms | 58 | No cause of its own. It grows with the gates' load |

The runs below are fleets of nine machines on one busy computer, with 667 players and one thread at each of four gates. Each pair ran at the same time, and once.
None of this page's changes has a figure from a hundred machines here.

## A newcomer's inputs

A lane pulled the inputs of the bodies in the tick that it was making final. A newcomer is predicted from 100 ms after their first tick, and that tick is final only after 310. So what they did
in between was accepted, and not shown. Only those who come back can act so soon, as they know the time already, and the simulator's oracle looked only at bodies that were in final state.

The oracle now looks for newcomers' inputs too, in shows where players leave every second, and that failed at once. A lane now also pulls for the joins in all the orders that it has.
That left two rarer cases, in at least eleven and then three shows of 200: an empty lot pulled nothing, and nor did an understudy that was about to become the owner.
In `full-house.toml`, a fifth as long and with 2,668 players, the worst fell from 120 ms to 46.

## The window's edge

When a lag sets in, arrivals are spread evenly over the edge: by our reckoning 2% of that band's inputs come in each of its last milliseconds. So the guard allows about 0.2 ms of the edge to be lost.

We first made the report say why. A gate counts the inputs that it found in time and the log refused (`missed_seal`), and the bots note how early each refused one was.
On one computer nearly all had missed the seal: 15 for 15 refusals, 467 for 463, and 232 for 246. After the close, an input could wait for the rest of a slice of frames, for the packets before it, for the next
slice to be written, for the backend to decode scenes, and then, because its batch was timed from when the backend saw it, for the index as well. Now:

- A slice is cut short to end at the close, and inputs are passed on before the next is written.
- The backend takes inputs before and after it decodes, and does not gather a batch that is already late.
- Of a thread's six looks in a tick, one is 2 ms before the close, so that little is left to read.

The last was measured by itself, with every player 100 to 150 ms away, a fifth of them lagging by 150 more at a time, and gates at the edge of overload:

| Looks | The last input of a tick reached the log, ms after the close: p50, p90, p99 | Refused, of 141,000 |
|---|---|---|
| Evenly spaced | 3.7, 8.8, 19.2 | 463 |
| One 2 ms before the close | 3.2, 7.4, 13.8 | 246 |

That is 99.83%, so **a gate with no time to spare still misses the guard.** The small full house, whose gates had some, refused 21 of 33,000 before all of this and 14 after.

We also tried 12 ms of grace, with provisional state as much later (8711ac7). In the small full house it refused 5, at another time. Beside 8 ms on the overloaded gates it refused 327 against 239, but
that run was void. Every tick would pay 4 ms for it, so it was taken out. If `missed_seal` is high on real machines, it is the next thing to try there.

**Clocks.** Between machines 0.13% were refused, with 667 players to a gate and with 167 alike. So that part is not load, and it is what a quarter of a millisecond would cost, while those machines' clocks were up to 0.8 ms from the venue's.
For a while a gate therefore called an input late only beyond its quickest round trip to the control replicas, or 1 ms (87dcfb3). That accepted late inputs, and
[was taken out again](an-attack-on-missed-ticks.md#the-window). **The cause is inferred, not shown:** one computer has one clock.

## Final ticks that waited

A frame took one final tick, and a second only when it was about to be 400 ms old, or after 15 frames. That was [because two did not fit a packet](frames-that-stand-alone.md), and since frames were bit-packed they do.
In a full house some player was always a tick behind, so the median tick reached its last player at 401 ms, though it was final at 332. A frame now takes what is ready. In the small full house the last player's p99 fell from 395 ms to 377.

Four of the five worst ticks were on one machine, which was the slowest at any size. A bots' thread gave reading and its script equal time, so one that was short of time kept to its script and read late, and that counted against the venue.
It now reads first, and a script that falls behind voids the run. There is also a thread for 250 players in place of 400, for 11% more of their CPU. The check is as it was. We found no way to make bots cheaper: no function is over 5% of their profile.

## Waiting for the slowest lot

A gate waited 42 ms into a tick for the lots' provisional scenes, and the players of a later lot skipped that tick. In the full house the p99 seal came at 28 ms, and a pass and its way to the gates follow it.
That fits 1.4% of own states missing, and a skipped tick also adds 33 ms to an input's showing. We could not reproduce it here. A gate now waits 50 ms.
Overloaded gates also thin provisional state, and one in sixty would be enough.

## What is left in `closing-time.toml`

With 2,000 players it accepted 99.95% from 250 to 300 ms away, and no input missed a seal. With only its drains it lost 14 of 45,000, and with only its kill 4. We did not trace those.
