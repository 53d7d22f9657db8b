# Rollback: one pass, what it skips, and its rim

## The problem

Rule 5 asks for one pass a frame however many inputs are late, skipping islands that nothing touched, with no exchange
between nodes. At the peak a lot gets late inputs for every one of its nine open ticks in every frame.

## When a pass runs

A tick's window closes just as the ninth after it starts. So the answer that brings the seal of T also brings every newer
input, and the pass for T+9 starts from the state of T, a few milliseconds old. One pull of each shard serves both lanes. If
the seal has not come 30 ms into the tick, the pass runs from the older state. It has a thread of its own, of lower priority,
and no queue: a node that is short of time misses frames, which is the slowing down that P9 asks for.

**Built the other way too** (42b2b7c, removed in f3be109). On 100 machines the seal, the halos and the pass leave a scene only a few milliseconds before the gates stop
waiting for it, and players of a late lot skip a frame. So we ran the pass at the start of the tick, from the state before, with a *preview* of the inputs that the shards sent 4 ms ahead.
`peak.toml`, in the order in which they ran, on a set of machines of which several were badly robbed of time; and 8,000 players on one machine of 8 cores:

| | Provisional age p50, p99 | An input shows, p99 (limit 100) | Own body in provisional frames (limit 99%) | Final age p50 | Sim cores |
|---|---|---|---|---|---|
| 100 machines, early | 28, 65 | 133 | 99.3 | 363 | 8.4 |
| after the seal | 48, 82 | 121 | 98.2 | 352 | 8.0 |
| early | 23, 58 | 111 | 99.6 | 357 | 8.2 |
| One machine, after the seal | 25, 34 | 58 | 99.97 | 325 | 0.9 |
| early | 13, 22 | 64 | 100 | 347 | 1.1 |

Frames are 20 ms younger and fewer are skipped, but they know less: an input shows no sooner, as what counts is the time from the last input that a pass sees to its frame.
We had expected 12 ms there, having left out of our sum the batch and the commit that an input must pass before any preview has it. That guard was the nearer to its limit, and cores
are what one computer lacks, so the pass stays after the seal. It was close, and a venue that minds skipped frames most should choose the other way.

## A pass that waits for nobody

The pass used to start from the lot and its rim as they were mustered for the next final step, so it waited for the slowest neighbour's halo, and then for that step. On one computer that was 3 to 6 ms.
But the rim is a guess anyway. So an owner now moves its rim along with its own bodies while the tick's window is open, has both act at the seal, and starts the pass at once (88298ea). Its own bodies get the same bits as before, which the
understudy's report checks. The rim is one tick more of a guess, and the correction at full house is 2.5 cm at p99, as it was. Unlike the early pass above, this one knows all that the old one did, so an input shows that much sooner.
[The figures](a-full-house-on-one-computer.md#where-a-frames-time-goes) are from one computer; it has not been measured on a hundred.

## Skipping

The obvious way is to mark bodies dirty when an input arrives and spread the marks along contacts. On paper that loses
momentum: a dirty runner meets a clean bystander, and only the runner is stepped. We compare instead. An island whose bodies
all start a tick with the very bytes that they did in the last pass ends it as it did then. Changed bodies are stepped first,
and then the unchanged islands that they came near. That has the same bits as a full pass, which a test checks.

**It does not pay, on these crowds.** Cores for all 8 sim nodes, without faults, seeds 71 and 72, each row on an 8-core
machine of its own (processors differ between them, so a gap of a fifth may be noise). The switches are in commit 92e2fe0.

| | `churn.toml` | `stampede.toml` |
|---|---|---|
| Skipping | 0.42, 0.43 | 0.52, 0.50 |
| Stepping everything | 0.34, 0.28 | 0.54, 0.51 |

We had guessed at half the cost for a loose crowd. But the guess was made when a step cost 600 ns a body, and it now costs
90, so comparing and copying are no longer small beside it; and at ten inputs a second a third of all bodies change in every
frame. It stayed at first because it was one of the five rules. At full house all sim nodes together are a fifth of the server's cost.

Later a profile put the comparing and copying at about as much as the solver. Microseconds for one pass, and the share skipped, with late inputs spread as at full house (medians of 120 passes, taken in turn on a busy computer):

| | 1,500 wandering, 2 inputs a second | 10 | 30 | 1,800 at the stage, 30 |
|---|---|---|---|---|
| Skip unless 75% have changed, and remember every tick | 1,180; 84% | 1,579; 71% | 1,693; 52% | 2,092; 0% |
| The same, but remember no more after two ticks in vain | 1,220; 81% | 1,562; 69% | 1,700; 51% | 1,646; 0% |
| **And skip unless 20% have changed** | 1,186; 79% | 1,275; 48% | 1,178; 23% | 1,593; 0% |
| Never skip | 808 | 851 | 843 | 1,496 |

Skipping loses even when it skips five sixths. So the rule was changed, and the skipping deleted: a pass steps everything. The commit "Step every body in a rollback pass" removed it.

## The rim

Nothing is exchanged during a pass, so some of the halo is predicted along with the lot, with its players' inputs, and its
outer edge is wrong. Correction in cm (p99 / p99.9) and sim cores, the same runs:

| Rim | `churn.toml` | | `stampede.toml` | |
|---|---|---|---|---|
| None | 2.4 / 9.5, 2.4 / 9.0 | 0.34, 0.32 | 10.2 / 18.3, 10.2 / 17.6 | 0.44, 0.44 |
| **0.75 m** | 1.8 / 5.6, 2.3 / 6.2 | 0.32, 0.32 | 2.5 / 4.8, 2.5 / 4.8 | 0.47, 0.45 |
| 1.5 m | 1.8 / 5.5, 2.3 / 5.7 | 0.42, 0.43 | 1.2 / 2.9, 1.2 / 2.9 | 0.52, 0.50 |
| 2.5 m | 1.8 / 5.6, 2.3 / 5.7 | 0.49, 0.47 | 1.2 / 2.9, 1.2 / 2.9 | 0.60, 0.60 |

Even no rim would keep the guard's 30 cm at p99, but its worst corrections were 67 to 126 cm.
From 1.5 m on nothing more is gained. We began there, and went to **0.75 m** when a full house had to fit one computer: in the pit, 1.5 m adds
about 45% to the bodies of a pass and 0.75 m about 21% (by arithmetic), and either is far inside the guard.
