# Checking players who come back

Once [a memo belonged to the player](a-memo-belongs-to-the-player.md), a model that had written none of the code recorded what clients sent and got back while nodes failed, and held that against [the promises](../audit/promises.md).
It found no loss and no wrong answer. The check was small, and used a development build that had the new memos but not the latest changes to the store. The host was overloaded, so no deadline was judged. The scripts are not in this repository.

Each machine had a network namespace, and a disk that loses unsynced writes. The rules counted each word and reward, in the memo and on the board.

| Shows | Faults that struck | What was recorded | Promises |
|---|---|---|---|
| Two with 20 bots, a queue, the feed and a broadcast | 10: kills, power cuts, a reboot, a pause, a network cut and a failing store | 4,886 answered inputs, 408 calls and 1,473 events | P2, P3, P5, P6, P8 to P10, Q1, R1, R5, R6, S4, S8, S16, B1, B2 |
| Three in which eight players kept leaving or changing their names | 19: stopped archives, killed sim nodes, replicas and directors, blackouts, and changes of the shards | 720 bodies, 870 words, 95 rewards and 858 readings of a memo | R1, R5, R7 |

Each of those three ended with a new reward while the rules could not run, and with players who left around an unload. The reward came once, and no memo outlived the unload.
In the four shows that ran to their end, the checkers caught all 23 forgeries of the record.

## What went wrong

- The first show with bots ended early, and failed P10: players played, but the venue called itself overloaded for 50 s. Its replicas waited for a core nine tenths of the time. That skipped some checks, so two of its 11 forgeries were missed. The second show excused overload.
- A trial run seemed to lose rewards. Its tickets lacked `restyle`, so a new name made no new body. With that claim it did not recur.
- A module that always traps did not halt in two shows, as they had too few bodies to reach the limit. Only the third, with ten more, tested halted rules.

## Not checked

Deadlines, large crowds, `restore`, upgrades, branches, zones, spares taking over, set lists, tickets' keys, public numbers, refused cues, and fresh seeds of the simulator. Nothing recorded whether a lot's last body left just as its nodes died.

## Again, on the merged build

The same scripts were run on a release build of fe45abd1, with fresh seeds, on a computer that was not overloaded. They were run by a model that had written part of `change`.

| Run | Faults that struck | Recorded | Result |
|---|---|---|---|
| Three shows with 60 bots, on three and six machines, one with zones | 36, with eight changes, a spare's takeover, power cuts, and failing disks and stores | 16,256 answered inputs, 1,097 calls and 5,495 events | No promise that is checked was broken. All 33 forgeries were caught |
| One show of players who come back | Not counted | | Passed, with halted rules and an unload |
| `hunt mixed 5100000 5100200` | 1,605 | 474,488 accepted inputs | 200 of 200 passed |

The shows still excuse overload, and judge no deadline. None has a `restore`.

## What the fixes cost

`ten-thousand.toml --nodes 48` on 32 cores, in turn with e473556d, three runs each. All six passed, with no late tick. No report was kept.

| | e473556d | fe45abd1 |
|---|---|---|
| Players for a server core | 1,089, 1,117, 1,165 | 1,059, 1,071, 1,118 |
| Bots' cores | 5.8, 5.6, 5.4 | 6.4, 6.3, 6.0 |
| Worst tick, ms | 323, 321, 319 | 324, 325, 320 |

The server is 3 to 4% dearer in each pair, and the bots 10 to 12%. Every kind of part is a little dearer, which points to something that all share, such as measuring each thread's lost time. That was not traced.
