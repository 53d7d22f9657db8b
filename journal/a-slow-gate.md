# A slow gate

## The problem

On shared machines nearly every late tick waited for one gate, though it had partners, and a few gates held most of the players whose guards were missed.
[Relief](relieving-a-gate.md) moved players only off a gate that was 85% busy, or whose ticks had all been stale for half a second. A gate that loses half its time in stalls is neither.

## Why partners did not save the tick

P4 goes by the gate that first sends a tick to a player. So a tick is late if the player's own gate hears of it after 400 ms, and no partner has sent it by then. There were two ways to that.

- **The partner was a bad gate too.** Partners were dealt round a ring, whatever their state. With two bad gates of six, a quarter of each one's players had the other.
- **The partner waited 25 ms, however late it was.** If it heard at 380 ms it sent at 405, and a gate that heard at 401 was first. On the fleet one tick in a hundred was announced after 430 ms, and half after 351.

A partner now waits for half of the time that is left, if that is less.

A third way showed once players were moved off stalling gates. A gate that woke to find that a player was leaving sent them a tick that it had heard of late, just before their new gate did.
It now leaves such a tick to that gate if it has undertaken to send it, as it does for a player who stays.
And a partner that was covering had an empty bucket when it became the player's gate, which then did not fill for a tick. It sent nothing for 90 to 120 ms. It now keeps a partner's share of that tick.

## What to measure

| Option | |
|---|---|
| How late each thread is woken | Not built. [On the fleet](a-full-house-on-shared-machines.md) the machine's network backed up before its threads did |
| The age of final ticks, against the other gates' | Not built. Telling chance from a bad host takes a ratio, and so a zero, and the venue's own delays would count in it |
| When the last player is sent the tick | Not built. It grows with the players, so an empty gate would always seem better than a full one |
| **From the director's announcement until a thread has the tick in hand** | Chosen. It costs a time in each announcement |

In that fleet's record, over 4 s at a time and beyond 8 ms, the backends of 24 gates of 36 had a mean lag of 0 to 3 ms throughout, and the worst four reached 18 to 114. Two of those kept 5 to 114 ms with next to no players, as their bots stayed.

The same figure replaced two rules and their state: a gate whose ticks are stale, and one that lacks provisional scenes. Their tests pass with their times unchanged.

## Who judges

Each thread judges itself, against the lower median of its gate's partners. That needs no director, which a gate with a slow line hears late, and its players already have a connection there.
The directors only keep a slow gate out of others' partners. A gate whose partners are mostly bad is thus judged late, or never: with four bad gates of six, 17 of about 96 players a thread were still on them after 20 s.

A debt that adds up tick by tick was chosen over a mean and a threshold. A grave lag is then found in half a second and a mild one in many, with one rule.
In a model of five gates of three threads, an hour each of equally bad hosts (3 to 50% lost, in stalls of 2 to 120 ms, starting together 36 times) finds no gate slow. That is a test.

The first version sent all players away within a second. The fleet showed that a machine loses time mostly when it is used, so giving up a part may cure it, and that a mild lag is common. The pace now follows the lag, and newcomers go first.

Partners take players only while they are under 60% busy, as a crowd that plays harder adds a third. If they are full, the director names others to a gate that is behind.
A slow gate is left out when the director reckons how many may come in. Counted as the busiest, it would have moved the median towards the gates that had taken its players.

## What each change gains

`cargo run --example slow_gates 4 two`: 48 players on six gates, of which two neighbours lose half their time in stalls of 5 to 120 ms, for 20 s. Four shows, or 2,400 ticks, for each cell.

| | Late ticks; of those, after the first 5 s | The same with hops of 7 ms | Refused in time, of 31,000 |
|---|---|---|---|
| Neither | 49; 39 | 250; 185 | 16, 24 |
| Waiting half of the time that is left | 35; 29 | 190; 140 | 16, 15 |
| And lag moves players and partners | **5; 0** | 58; 12 | 3, 5 |

Both bad gates were empty at the end of every show, after 68 requests to 64 players. No tick was late at a player in any row.
Replacing a partner that is behind, for the players of a thread that is too, is in the last row. Without it there were 6 late ticks and not 5, which shows nothing.

[A starved gate](a-starved-gate.md) that runs for a tenth of the time, in stalls of 200 to 700 ms, used to keep its players. In 64 shows with newcomers from 200 to 300 ms away it kept none, and no tick was late.
Half of the shows refused at most one input of 6,600, and the worst 77. We did not trace those.

## On real processes

`bad-hosts.toml` with 1,400 players for 45 s, `--nodes 12 --gates 6 --gate-threads 2`, on twelve cores that lost 3% of their time. It is one run, of a build with other work on frames and inputs too, and it is void: the bots were 40 ms behind at p99. Its report was not kept.

- The gate whose threads all stall had no player after 4 s. The one with a single stalling thread kept 134, against about 320 at the others.
- No tick was late once anybody was in, and the worst after warm-up took 356 ms, and 435 to the last player. Four in the first 0.3 s count as late: they were sent to nobody, and the check then goes by the last gate.
- 36 guards of 39 held. Acknowledgements took 76 ms at p99 and 44 at the median, an input showed after 114, and 99.5% were accepted from 250 to 300 ms, at worst just as their lines turned long.

Two runs of the build before, one of them at full size, were swamped by other work on that computer, and say nothing.

## Heartbeats

On the fleet, gates sent each other 9,000 heartbeats a second when all was well, and 26,000 when some were slow. A pressed gate was told to send players to every other gate in turn, and each pair then exchanged heartbeats for 20 s.

- The director now names a gate's own partners first, for newcomers too.
- What a gate has sent is told with the next tick that it hears of, unless it is two behind. That is one heartbeat a tick in place of two, where a round ends before the next tick is heard of. A partner that steps in may send one more tick for it.

## On the fleet

`peak.toml` on 81 machines with 48 gates, in a build with other work too. The run is void, and had 241 late ticks, against 1,116 on another set before. The first 12 s showed the bad machines, and 6,727 newcomers joined elsewhere.
But about 13,000 more requests to move were made, and heartbeats were still 500 a second from each gate. Three changes were written for that. **They are only on the branch `wip/gates-fleet`,** and have had a few tests and no rehearsal.

- **Gates gave up everything when a part might have done.** Three went from 500 to 800 players to none in 4 to 8 s, and then had no lag. A move takes seconds to show, and on that rig it loads the old machine's tunnel too. The branch asks at most an eighth of a thread's players in a second. That fails the test of a starved gate, most likely as it does not count as failed, and is then emptied too slowly.
- **Neighbours took it all.** Three ended with about 1,900 players while eight had under 900, and their newcomers were sent on a second time, which we think is why joins took 4.5 s at p99 and not 2.8. On the branch, the partners of a gate that is behind are those that are not well over their share.
- **Partners covered for sound gates.** A tick that just misses a round is offered about 45 ms after it is heard. By the rounds' recorded times at 16 gates, 10.2% of ticks were offered over 60 ms after their announcement, and 4.8% over 75. The branch waits for 75, unless that would pass 430 ms.

That lateness also takes a second heartbeat in most ticks, and a former partner is sent them for 20 s. Neither is mended. The four worst ticks reached some player of one sound gate after 830 to 890 ms, while its neighbour was sending it players. We suspect that neighbour's tunnel, and did not trace them.

## What is left

- **Two gates that stall together.** If all six lose a tenth in stalls of up to 120 ms, nobody moves, and 10 ticks of 2,400 are late. The same holds for the three to five seconds before two bad gates are parted. Only a third gate for each player would end that.
- **A client keeps a partner that is covering,** whoever has been named since, and if it is asked to move it goes there. That is right when its gate is failing, and wrong when the partner is slow too. One such player had a late tick 3.4 s after the stalls began, and was moved twice.
- **Answers and inputs at a gate that stalls now and then,** as in `noisy-neighbours.toml`. Only sending every input to both gates at once, and having both answer, would keep those guards. That doubles the packets just where machines are short of them, and was not built.
