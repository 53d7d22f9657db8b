# The headliner on one computer

`headliner.toml` [failed three times](runs/rehearsals.md#the-headliner) on a quiet computer with 32 cores. Finality was never late. Ticks were late on their way to a player, in two runs from 46 and 49 s on.

## What was measured

We read each thread's time on a core, and its time waiting for one (`/proc/PID/task/TID/schedstat`), twice a second. Other work took about 12 cores throughout, so **both full-size runs were void**, and show only where the time goes.

| Players, and to a connection | Bots' threads | A thread of bots runs + waits | A gate's thread runs + waits | Verdict |
|---|---|---|---|---|
| 22,005, 200 | 12 | 48 to 68% + 30 to 47% | 23 to 54% + 24 to 33% | void |
| 22,005, 200 | 18 | 26 to 42% + 45 to 67% | 20 to 42% + 24 to 44% | void |
| 8,805, 100 (every crowd at 40%) | 13 | at most 32% on a core | at most 31% on a core | **pass**, 42 of 42 guards, no late tick |

(From 44 to 52 s; the last row from 30 to 64 s. Seed 7401, release builds.)

- **We found no event at 46 to 52 s.** No kind of process uses more of the cores then than ten seconds before or after, and the bans at 50 s do not show. But spectators are arriving from 20 to 60 s, so the load is nearing its peak.
- **The bots' threads run out first.** With 1,830 players each they were on a core or waiting for one all the time, while the gates' threads still rested. The worst ticks of both void runs had waited seconds for a bot to read them.
  That this also caused the three failures is likely, and not shown.
- **Shared connections load a gate's threads unevenly.** The kernel deals about 22 full connections among 4 threads by a hash, and the busiest thread did up to 2.8 times the work of the idlest. Players' own connections are too many for that to happen.

## What was changed

A thread of bots now has 700 players on shared connections, not 2,000. And a scenario with a band made every bot unpack every scene to look for performers; unpacking was 15% of the bots' time. They now leave out the farther bodies,
which can only make that check stricter. Dealing connections to the emptiest thread was not built: a connection's load is not known when it is accepted. Share them by 100 or fewer.

After that, at full size on a quiet computer, [two seeds of three passed](runs/rehearsals.md#the-headliner). The third failed in another way: five ticks at 12 s were never sent to one player.
