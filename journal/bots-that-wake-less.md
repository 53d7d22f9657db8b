# Bots that wake less

## The problem

On a fleet, 1,000 bots took 1.15 to 1.2 cores of their gate's machine. Each group had a thread, which woke 500 or 1,000 times a second, and [hosts take time from cores that wake often](a-full-house-on-shared-machines.md#the-twelfth-question).
The aim was 0.7 core, and bots that do not fall behind.

All figures here are from one computer that was several times oversubscribed, with `short-peak.toml` cut to 1,000 players for each gate, and without link-time optimisation. Builds that are compared ran at the same time.
**None of this has been measured on a fleet,** where the same bots cost about 1.4 times as much.

## Where the time went

| | Share of samples |
|---|---|
| Sending, in the kernel, which on loopback includes delivery | 23% |
| Unpacking frames | 7% |
| Sleeping and waking, without the cold caches that follow | 6% |
| Reading, in the kernel | 6% |
| The client's session | 11% |

No other function has over 2%. With no inputs at all, bots still took about 0.5 core.

## Regulars and stand-ins

One *regular* thread for each 500 players plays all groups. They wake in alternate milliseconds, so two of them also play the control, which had a thread that woke 1,000 times a second for 20 players.
A group whose turn is 2 ms late is anybody's. A thread that must leave a late group waiting calls a *stand-in*, and there are enough for each group to have one.

| 1,000 bots | Before | After |
|---|---|---|
| With cores to spare (one run): cores | 0.81 | 0.72 |
| Wakings a second | 3,440 | 1,130 |
| A packet waits to be read: median, p99, ms | 1.0, 3.6 | 1.3, 3.7 |
| Short of cores (two runs): cores | 0.85, 0.74 | 0.79, 0.75 |
| Behind the script, p99, ms | 16, 75 | 9, 73 |
| Far shorter (two runs): cores | 0.71, 0.72 | 0.76, 0.75 |
| Behind the script, p99, ms | 1,267, 1,677 | 110, 108 |

The gate's cost was the same. The 0.3 ms more of waiting counts against the venue.

Two milliseconds' packets now share a batch, and up to sixteen if a group is late. Without the first, bots took 1.5% more in two runs and 3% less in a third, which is within the noise. The second was not timed.

## Why bots fall behind

- **1.5 s beside a gate that lost 12%** came just after a crowd's rejoining, in a build that [held joins back](bots-that-follow.md#why-bots-fell-behind). That was already mended.
- **4.3 s on a machine that lost up to 75%,** in a later full house, is a want of time. A group is one core's work at most, and its script gets what reading and links leave. So the script was 4.3 s behind while no read waited over 0.53 s.
  The bots that then moved took their lateness to eight sound machines. We got the same picture beside compilers.
- **Priority.** A bot's thread weighs a quarter of an ordinary one. Beside a busy one it gets a fifth of a core, and a group of 250 needs about that. So on a fleet stand-ins have the frontends' priority. They run only for a late group.
- **One bot left a group in each turn,** and a starved group has few turns. Now all go that [the trunks have room for](trunks-that-redial.md).

Stand-ins make the size of a group a trade of cost for headroom. Each row is one run, short of cores.

| Players in a group | Cores | Behind the script, p99, ms |
|---|---|---|
| 250 with a thread each; 250; 125 | 0.82; 0.73; 0.81 | 210; 36; 12 |
| 250; 170 | 0.64; 0.69 | 794; 126 |
| 250 with a thread each; 250; 500 | 0.70; 0.66; 0.62 | 426; 214; 2,202 |

We took 170, which gives a machine of eight cores six groups.

With everything together, one process was stopped for 75 ms in each 100 while its gate drained. The worst lateness in three runs was 8.4, 6.8 and 10.1 s before, and 5.3, 2.8 and 6.5 s after.
**So a machine that loses three quarters of its time can still void a run.**

## Not built

| Option | Why not |
|---|---|
| One thread that never sleeps | Frames come in a burst, and the last would wait about 8 ms, which counts against the venue |
| Reading only the lists that a witness looks at | Later lists are written against them, and a gate's mistake in one would go unseen |
| Padding packets, so that more share a call | A gate would get more bytes than players send |
