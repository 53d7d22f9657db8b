# The view: one answer to "what do I draw?"

**The problem.** A studio that tried the client had to write 74 lines of prediction and smoothing, with constants copied from the
physics, and still had no jumps. The page had 649 such lines, in no library. The C library had a third copy, with no prediction, and
its crowd made 117 jumps of up to 2.4 m in 20 s. At 150 ms each way a player's own body moved 333 ms after the key.

**What is built.** `LiveView`, in `crates/client/src/view`. It is told scenes, showings, inputs and refusals, and is asked for a tick.
It is no part of `Session`, so bots and the simulator do not even carry a pointer to it.

## One's own body

[The page's way](drawing-ones-own-body.md) ran a copy of the legs twice on empty ground, and added the difference to the last scene.
It knew nothing of walls, and a second pass in TypeScript slid the result along them.

Now the body is stepped by the world's own code: `Body::advance_alone`, which a test holds to the solver bit for bit, and the real legs.
What a scene shows that this did not foresee is recorded as that tick's *push*. The last 16 ticks are stepped again with their pushes
at each scene, so an input that the venue has only now taken is not mistaken for a push. That was the reason why no velocity could be
had from scenes before.

The whole solver, with the 30 nearest as a halo, was not tried. Their velocities and intents are unknown, their places are rounded to
8 mm where contacts are stiff over millimetres, and every page would download the code for pairs.

**Measured** in virtual time, by `view::tests::own`. The rig steps the real world, and rolls it back as inputs come from players 15 to
250 ms away. The player walks, runs, presses, stands and jumps, and turns sharply every 1.25 s. Each figure is the distance from where
the body was drawn to where it finally was at that moment, median / p99 in cm, over four players of 15 s each, at 150 ms each way.

| | Pressing, 300 | Riot, 400 | Wandering, 200 |
|---|---|---|---|
| No prediction: the final place 170 ms before, which flatters it | 7 / 23 | 13 / 51 | 13 / 46 |
| Pushes move the body, and do not speed it | 7 / 24 | 6 / 28 | 5 / 31 |
| 0.3 of a push goes to its speed | 4 / 17 | 3 / 18 | 2 / 19 |
| 0.3, and 0.03 to a force that lasts | 4 / 21 | 3 / 22 | 1 / 18 |
| 0.5, and 0.06 to a force that lasts | 4 / 18 | 2 / 20 | 1 / 16 |
| **0.5 (kept)** | **4 / 16** | **2 / 16** | **1 / 17** |
| 0.75 | 4 / 15 | 2 / 16 | 1 / 16 |
| 0.5, with the pace not damped by crowding | 9 / 32 | 2 / 28 | 1 / 22 |
| Kept, at 30 ms | 2 / 7 | 1 / 7 | 1 / 8 |
| Kept, at 280 ms | 7 / 30 | 5 / 29 | 3 / 30 |

On empty ground, over stairs, off an edge and into a wall, the worst frame is under 2 cm.

- **I expected to need the lasting force,** for a crowd that leans. It made the tail worse: it goes on pushing after the player has turned.
- **0.75 is a centimetre better here,** and was not taken: the rig has no jitter or loss, and a higher gain follows noise.
- **A leap is not a push.** At first a correction of half a metre was drawn as 0.9 m, because it was believed as speed. The share is now halved
  at 5 cm a tick. With the lasting force still in, that cost about 1 cm at p99.
- **Crowding is still counted,** as the page did. Without it someone who walks into a wall of people, at 300 ms, is drawn 40 cm inside it.

## Everyone else

The page kept a hash table of those in focus and smoothed only them. Its 26,000 or more specks could jump when a late showing replaced a guess.
I first meant to keep an offset for each body whose source had changed. That needs a list of all the ways in which it can change.

One rule does without: **no body is drawn further from where it last was than it can hurry,** which is 4.5 m/s, plus 1.2 for each metre, and at most 8.9.
Bodies are in order of slice and id in every picture, so the last picture is walked beside the new one, with no look-up. It covers a
change of layer, a refined showing, and an outage alike. Over 16 m is taken for a steward's move, and is drawn as one.

In `view::tests::others`, 600 bodies wander, run and jump while the player walks among them. The gate fails once with a partner's cover, and once for 2 s
with none. The longest step of anybody is 29.7 cm at 30 frames a second, and 14.8 at 60. The near are 9 cm from where they were at the median, and the far 22.

Two things in the old copies would have failed at a change of gate. Both ignored final scenes, which are all that a covering partner sends.
And C forgot a body 24 ticks after its last showing, so the first frame after an outage dropped the farther 200. Ticks are now counted as they come.

## Through each library

`web/test/view.timed.ts` plays each library 150 ms each way from a real cluster of 300 bots, at about 60 frames a second. In TypeScript, Rust, C and C#, 11 of 11 steps
and 11 of 11 jumps showed in the very next frame. The longest step of anybody, in frames that came on time, was 15 to 18 cm. With 1,000 bots the computer, which had a load
of about 90 on 32 cores, shut the venue's doors at 500.

**C's picture is drawn before it is taken,** on another thread. An input made after that would show two frames later. So the picture is drawn again after each input, and for the
time at which the next is expected to be taken. For the same reason an input is no correction: it moves the body at once, and is not faded in.

## What it costs

[The manual](../docs/view.md#what-it-costs) has the times. All were taken under that load, so only comparisons mean much.

| 40,000 in WebAssembly, each pair from one run | `crowd.draw` alone | The view |
|---|---|---|
| At first | 1.43, 1.66 ms | 1.99, 2.24 ms |
| With the sampling closure inlined, which `opt-level = "s"` had not done | 1.39 | 1.87 |
| With sampling free of branches too (not kept) | 1.38 | 1.92 |

I expected mispredicted branches to be the cost, as who jumps and who walks is random. They were not. Sampling is about 55% of a frame, the no-jump rule 12%, and
the two copies into JavaScript's columns the rest.

The page's `World`, old and new, was fed the same full house in turn, in Node. With 8,364 people in focus a picture took 13.95 ms before and 13.87 after (the test runner's module
wrappers inflate both). Hearing a tick went from 0.52 to 0.84 ms, as far bodies are now stood on their floors on the page's thread, and no longer in its worker.

In Chromium, on that busy computer, **neither page kept to the 4 ms** that 40,000 may add to a picture. From the pit, the stage and the air, the old page added 6.0, 2.8 and 3.3 ms.
The new one added 4.7, 4.6 and 3.2 in one run. In another, at a load that rose to 230, it added 6.0 and 6.1 and ran out of time. Earlier runs of both gave less, or failed with no crowd at all: the test did
not wait for its recording to be read, and now does. The benchmarks' figures are of the old page, and a quiet computer has still to time the new one.

**The download grew** from 163 to 227 kB of gzipped WebAssembly. The largest parts are the body's step, 29 kB before gzip with its vector code spelt out in scalars, and the world's ground.
A client that never asks for a view still downloads that. A second module would spare it, and was not tried.

## Left over

- TypeScript's `Ground` is still its own approximation of the world's. It is released, and the page uses it for its camera and stage.
- C and C# were not timed among 40,000, for want of a gate that sends so many over a socket on one computer.
