# A feed of events

**Problem.** A studio's backend could not learn who came, went or stood where. It needs final facts, in one order, each once, behind a cursor that outlives faults, upgrades and restores.

## Where the events come from

Joins, leaves and calls are in the log. Zones are not: only someone who steps the bodies knows them. All options but the last were rejected by reasoning.

| Option | |
|---|---|
| Lanes report crossings, and the control group logs them | Quickest, at half a second. But it puts work that grows with the crowd on the tick's path, whether or not anyone reads, and old histories have no feed |
| Compare stored checkpoints | No stepping. But they are 10 s apart, and a fault may skip one, so two readers could be told different things |
| An archive writes files of events | It needs its own takeover, pruning, copying and repair, and steps the crowd though nobody reads |
| **An archive replays stored history when it is asked** | Chosen. Nothing new is stored, and "the same as replay" holds by construction. The price is 3 to 6 s of delay |

A director need not reach the store, so it passes the request to the archives over the inner network. It also passes how far the log knows history to be stored. Files beyond that arrive in any order, and would look like holes.

One machine's arithmetic never counts by itself. So a tick's events are held back until history shows its announced digest, or the next generation's opening goes on from it.

## What is easy to get wrong

- **A checkpoint's register lacks those who are about to leave.** A reader who began there would get a `left` with no player, and one who came from earlier would get the player. The follower now reads back until it knows every body.
- **A gap as an event** was the first plan. But many holes mend themselves, as when a copy is still filling, and a reader who had been carried past one would have lost events that exist. So a gap is a refusal that names where to go on.
- **A cursor cut short** by a narrow column would read as an earlier one, and events would come twice. It has a fixed length.
- **Zones in every tick** would report each jostle on an edge. They are looked at in ticks that are multiples of 30, so no state is needed beyond a checkpoint.

## What it costs

`replay --events` took 21 s of one core for a minute of 40,000 players at 30 inputs a second, and 128 MB, on a busy computer. So a reader costs one archive a third of a core at a full house's peak, at the lowest priority,
and catches up at about three times real time. Above about 100,000 players it falls behind until the show calms.

## Readers who starved each other

An archive keeps four followers, and steps for a quarter of a second in each request. At a full house that is 25 ticks, and a cursor may be 300 from its checkpoint.
So five readers who asked in turn each dropped the follower that the next had begun, and none ever got an event.

| Option | |
|---|---|
| More followers | Each holds a world, and one more reader brings it back |
| Step until there is something to give | Up to 3 s for each reader in line. A director has given up by then, and the work is lost again |
| Keep a follower until its reader has been served | Needs a time-out for readers who have gone, which then starves one who asks seldom |
| **A line. Only its first may open a follower, the others lend it their requests' time, and its page is kept for it** | Chosen, and the only one built. No clock, and a reader who has gone costs one page |

A reader who has a follower never waits in the line. Beyond four places, much time still goes to stepping from checkpoints again: this gives progress, and not speed.

## A cursor of a generation that this history never gets

A reader followed a restore that was then abandoned, and was pointed back at the original. Their cursor had a later generation than the store. That also happens for a few seconds after any upgrade, while the opening is on its way, so the answer was 503: for ever.
The archive did not have to guess. Each request carries the generation that the cluster runs. If the store has that one, no opening is on its way, and a foreign restore is a gap at once.
A foreign upgrade is one as soon as this generation has stored a tick beyond the cursor. Before that, the request may have reached a director of the old generation in the middle of a switch.
