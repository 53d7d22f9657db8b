# Effort, giving way and jostling

One set of parameters has to serve a row of five, a gate of 0.5 m and a pit of thousands. Figures for
the gate are over eight to twenty crowds of different builds on the recorded starting places.

## The gate

With effort that simply faded to nothing at 1,000 N, four of eight pressing crowds never got through:
two discs make an arch across a gate 1.3 bodies wide, and nothing disturbs it. The density was 8.9 to 10, for a real 7.1.

| Tried | Flow, a second (real 1.15) | Longest wait, median / worst | Density |
|---|---|---|---|
| Press, and jostle at random when stuck | 0.5 to 0.9 | 12 / 59 s | 8.6 to 9.7 |
| Press, with twice the jostle and less friction (kept) | 0.78 | 7 / 25 s | 8.8 |
| Walk, stop at about 115 N, jostle | 0.71 | 8 / 18 s | 8.3 |
| The same, and step back when squeezed harder | 0.89 | 4 / 5 s | 7.7 |
| The same, stepping back at 0.7 m/s at most, and digging in (kept at first) | 0.77 | 6 / 11 s | 7.8 |

Stepping back is what breaks arches, because those who hold the arch are the most squeezed. It is bad in
a deep crowd, though. Given to those who press, it halved the load on the stage to 0.8 kN/m and kept the pit
churning at 0.7 to 0.9 m/s (p99), so they do not have it. And 8,000 *running* at one spot stepped back at running
speed, sloshed to and fro, and overlapped by 10 cm. Capping the step back and adding drag for whoever is
stuck brought that to 7.3 cm, and cost the gate an eighth of its flow. We took that: overlap is a
guard, and flow is only reported.

Later we saw that only runners need the drag. Given only for the pace above 1.4 m/s, it lets walkers step back at
1.3 m/s again, and the runners' overlap stayed at 7.1 cm. Twenty crowds each, least / median / most:

| Walkers | Flow | Longest wait, s | Speed p99 (band: under 0.6) |
|---|---|---|---|
| As before | 0.65 / 0.75 / 0.86 | 3.6 / 5.7 / 12.0 | 0.39 / 0.44 / 0.51 |
| No drag, stepping back faster (kept) | 0.72 / 0.84 / 0.90 | 2.7 / 4.3 / 8.6 | 0.45 / 0.50 / 0.57 |
| The same, jostling at 0.9 m/s for 0.7 | 0.75 / 0.88 / 1.04 | 3.2 / 3.8 / 5.6 | 0.46 / 0.54 / 0.63 |
| The same, at 1.6 | 0.84 / 0.93 / 1.12 | 2.5 / 3.7 / 6.1 | 0.65 / 0.70 / 0.75 |

Flow is bought with restlessness. Of 24 settings of jostle, its period and the step back, none had a median flow
over 0.86 with every crowd inside the band.

No setting brought a pressing crowd's density at the gate under 8.5 while leaving the pit well over 1 kN/m
(the nearest: 8.3, at 1.04 kN/m). The recorded people were told that all would see the stage, so our scene has them walk.

## The row

Placed so that they just touched, five passed a shove at 4.2 m/s, over the band's 4, and hardly anything
moved that: a softer contact, less friction, slower legs and a later brake gave 4.06 to 4.32. We guessed that
the bag's push swells and fades, and that this would slow the front. It made it faster, 4.8.

Placed where the recorded heads were, capsules overlap, sprang apart to gaps of 18 cm, and the last moved
only 0.14 m. So the result hung on how the row was set up, which was a sign that the mechanics were wrong. They were: the contact
gave back nearly all that it took. With one that resists nothing more going in, but stops pushing when
the two part at 0.25 m/s, the row settles to gaps of 2 to 7 cm:

| Person | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Onset, real / ours, s | 0.18 / 0.15 | 0.27 / 0.29 | 0.40 / 0.41 | 0.61 / 0.58 |
| Travel, real / ours, m | 0.50 / 0.46 | 0.65 / 0.46 | 0.70 / 0.49 | 0.53 / 0.49 |

Real people gain speed down the row, as they topple. Ours lose it.

## The jump

A prediction that lacks a jump is wrong by its height, so the correction guard of 30 cm sets it: 0.21 m, with
legs that accelerate at 3 m/s² at most. With everyone running, jumping and shoving, the correction is then 28 cm
(p99); at 3.5 m/s² it was 29. At 128 beats a minute a jumper is in the air nine tenths of the time, so
the legs go on steering during a hop. Otherwise a jumping pit would have neither drive nor brakes.
