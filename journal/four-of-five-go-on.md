# Four of five go on

**This is now off by default,** as it lost acknowledged inputs: see [No rule lets four go on](no-rule-lets-four-go-on.md).

**Problem.** After a power cut every replica is suspect, and needed all the others as witnesses. So one machine that did not boot stopped the venue until an operator came, with five replicas as with three. So did a power cut in the middle of a move,
and two reboots beside a death. etcd goes on in all of those, as it trusts every disk.

Three [cannot](repair-with-nobody-there.md#going-on-after-a-power-cut-by-the-marks). Five can, at a price: the absent machine counts as one of their two lost disks. Any majority has two of the four in it, and one of those is not old.

## Options

| | |
|---|---|
| Take three witnesses once the fifth has been silent for long | **Not safe,** with one old disk. The model breaks it in ten steps. The absent one leads, is only cut off, and holds X's acknowledgement. X's disk goes back in the power cut, and nobody but the leader remembers X's old incarnation. The leader later meets one of the others, and commits with that one and the dead X |
| Have the four leave their term | By reasoning only: the absent one may be in a later term that none of them knows, by any amount |
| Evict the fifth on the four disks, as rule 10 does for three | Not built. An eviction needs an end that is synced and proven fresh, which took three fixes for three replicas. And the four have forgotten the count that they must outrank |
| Let promises expire before the 10 s are over | Safety would rest on clocks, and on how long a message can take |
| Have a spare do what `repair --no-disk-is-old` does | No change to consensus. But it needs a spare and a minute, and gives up for good a machine that was only slow to boot |
| **Begin a new era, in which every incarnation outranks all earlier ones** | Built, as rule 13. It is one number in the hard state, which only rises, so nothing has to end. The fifth starts over when it first hears anyone |

An era that another process began is not enough: the replica's own earlier process may have made promises in it. So each of the four may begin one, and does so at most once. That takes a few syncs more, and needs no agreement on who goes first.

## What was checked

The model runs the real rules. A replica may be given up at any step, so long as at most two are then old or given up.

| Bounds | Distinct states | Found |
|---|---|---|
| The leader outlives a power cut of the others, one of them rewound | 17,446 | Safe |
| The same, with no new era | 5,885 | An entry is lost |
| The same, if any era but the first will do | 5,885 | An entry is lost |
| The same, if a start takes no era from its disk | 8,852 | An entry is lost |
| Two rewound beside the one that is given up, which the promise excludes | 224 | An entry is lost, unless a mark shows it |
| The power cut amid an election | 683,451 | Safe |
| The power cut, with any nonces, and any of the five given up | 1,444,980 | Safe |
| Two such power cuts | 421,414 | Safe |
| Three restarts, with pairs meeting one at a time, and one replica that may give the leader up | 9,304,564 | Safe |

In those searches a set of replicas swaps statuses in one step, but for the last row. Five replicas have too many orders of statuses to exhaust.
A search of the power cut in which any write may be lost was given up after 25 minutes, with nothing found. So lost writes rest on the proof, the walks and the adversary.

**Random walks say little about this rule.** 40 million steps found nothing, with delays, lost writes, a move and courses. But 20 million did not find the rule with no era unsafe either, even with spells in which one replica is cut off and the others restart together.

The adversary plays that story on the real consensus code, with 1,000 seeds. With no new era, 45 of them lose an entry.

## On real processes

With ext4 disks that lose unsynced writes, on a computer that was far overloaded: players played again 12 s after a power cut in the middle of a move. In another run, with a machine left off after each, ticks went on within 10 s of two reboots,
and within about 35 s of a power cut. Those two were timed by `status`, which took some seconds for each answer. The 10 s are counted in a replica's own heartbeats, so they stretch when it is starved.

## What five cost

This is arithmetic. Two tries with `REPLICAS=5 log_load` were void, on an unoptimised build and shared cores.

- **Cores.** A group has two more followers, and a follower costs at most what its leader does. So the log takes up to two thirds more: 10 cores at a full house, where three took 6.0. Disk grows by two thirds, and a leader sends twice as much.
- **Acknowledgements.** There are as many hops and syncs in series. Each waits for the third quickest of five, and not the second of three, so the median should be the same. The tail should be shorter: it takes three slow machines in a group, and not two, to delay it.
