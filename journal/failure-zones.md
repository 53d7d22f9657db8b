# Failure zones

## The problem

Run over three zones, d39c311a stopped for the loss of one. With hosts listed zone by zone, `init` put each whole group in one zone. With replicas spread by hand,
three of six losses still stalled some players for 2.4 to 2.6 s, as a lot's lanes, or a gate and its partner, were in one zone. Calling each zone one machine cured that,
but then five replicas were refused, and one bundle held a whole zone's keys. *Machine* meant three things: what `run --machine` starts, whose word counts, and what fails together.
Only the last is now also the zone's.

## How a part learns of zones

| Option | Why, or why not |
|---|---|
| The director reads them from its file | Sim nodes and gates are added while it runs, and its copy may be old |
| Number the zones in the order of their names | Two copies of the file, one with a new zone, would disagree |
| **Each sim node and gate reports a hash of its own zone's name** | It is sent with its machine. A collision could only cost spread, and never a right answer |

## One rule for dealing

Each part goes to the machine that has fewest of its team, then to the zone that has fewest, then to the machine with the fewest parts. With no zones that is the old round of the machines.
`init`, `rehearse`, `fleet plan` and the new shards of `upgrade` all use it. New shards used to go to shard 0's three machines.

`init` takes a name for each host, and not a count. A count would have to guess whether hosts are listed zone by zone or in turn, and a wrong guess would be silent.

## Lanes

The obvious rule is to recruit until a lot has lanes in three zones. By reading, it fails twice: the first node of a zone to come back would be given a lane of every lot at once, and a zone of one machine would keep them all.
So a zone is only preferred, and only while its node has no more than the mean load and one owned lot. Spreading again is the move that already evens out load: one lot at a time, when all have caught up, adding a lane before dropping one.

## What was measured

In the simulator, with six machines a millisecond apart, each of 24 shows lost a zone: killed, paused or cut off. No tick was late, and the worst took 369 ms.

`zone-loss.toml` first ran on twelve cores of a busy computer. Nobody was lost, and those whose gate went played again within 0.7 s. One tick of 2,700 was late, at a bot that was slow to read a packet which had come in time.
73% of the bytes between machines crossed zones.

## What is left

The first and the last of these have since been done: see [Spreading back](spreading-back.md).

- **Players do not spread back.** In that run the three losses cost 987, 1,520 and 1,980 of 3,000 their gate, as only newcomers are sent to gates that have come back.
- A lane asks a follower in any zone. One in its own would save the charge on those bytes.
- `status` says which loss would stop the show, but not whether the rest could carry it.
