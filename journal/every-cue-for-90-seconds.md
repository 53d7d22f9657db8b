# Keeping every cue for 90 seconds

**The problem.** The manual promises a cue up to 90 s late, and the sheet kept 128 ([G2 and G4](bugs/bug-g2-g4-cues-lost-and-late.md)). The figures below are counted, not measured.

## How many that is

| Source | Cues a second | In 90 s | At 430 bytes |
|---|---|---|---|
| A set list, and the performers | 10 | 900 | 390 kB |
| The operator's API: 64 open, each for at least 33 ticks | 58 | 5,200 | 2.2 MB |

So the limits on what is accepted already bound the sheet, and it needs no limit of its own.

## From the log to the gates

| Option | For one new cue, to each gate | |
|---|---|---|
| A higher count, and the whole sheet as before | Up to 2.2 MB | Up to 128 MB/s for each gate |
| Refuse cues above 1.4 a second | 55 kB | Breaks set lists that are allowed today |
| Tell the player of the gap | 55 kB | The promise stays broken |
| **Only the cues that have changed since the gate's version** | The new cue, those that it ends, and ranges of numbers | Chosen. Each cue stores the version in which it last changed |

## From a gate to a player

Cues come in order, so a new one cannot pass a backlog. The backlog has to be short, or quick.

| Option | |
|---|---|
| Send new cues first | Games rely on the order, and the protocol has one number for what a client has |
| After a switch, leave out all cues that are over | A player who was cut off across the switch would lose them, which is G2 again |
| The gate notes the player's last number before the jump | A client says nothing of cues until it has a page, and the first page has the jump |
| **The client adds `had` to its reply** | Chosen. At most the 64 open cues come before the news |

A backlog went at one page of about 1 kB for each reply, or each 200 ms. That is 5 kB/s for a far player, while a list may give 3.5 kB/s. It now goes at half the budget, 19 kB/s, as lower budgets already allowed. It stops after ten pages with no reply.
A gate that a player had moved to took its first page, of the cues still to come, as proof that all was on its way. It now starts again from the player's first reply.

**Left.** A player who has missed 90 s of the longest cues at a list's full rate takes about 20 s to catch up, and new cues are late meanwhile.
