# Shows that mix features

## The problem

The aim was 20,000 fresh seeds, every planted bug, and the log's model at its widest. But every seed from 1,000,000 on is a harsh storm, which judges no deadline, and has no queue, zones, change, rules or concert.
Each of those had only its own few stories. So 20,000 plain seeds would have said little about the newest code.

`hunt mixed` now gives any seed its profile by its last digit, and draws each of nine features for it. It found in its first 500 seeds a bug that needs a queue and an overload together.

The oracle is stricter in three ways.

- **Cues.** It took any generation's tick for a cue, and ignored moves. Each packet now carries the generation that sent it, and each cue or move must have that generation's tick. A cue that still holds at the end must have been moved.
- **Zones.** After the healing every lot must have a lane in each zone, and no player a partner in their gate's zone.
- **The broadcast.** Archives run the real `Tail`. What it reads is held to the truth, and it must catch up. The camera and the feed are not in the simulator.

## What a seed costs

All on 20 busy, shared cores.

| Seeds | CPU s each |
|---|---|
| Ordinary | 2.1 |
| Mixed | 3.1 |
| Harsh | 4.3 |

The profile is flat. The largest entries are the allocator (9%), `memmove` (4.6%) and the event heap (3.1%), and no function of the oracle's has 1%.

| Tried | Gain by itself | Kept |
|---|---|---|
| `mimalloc` | None: 10.5 s against 10.4, for six seeds | No |
| A profile-guided build, for this processor | 8%: 14.3 s against 15.6, for eight seeds, in one run | No. Each build takes 460 CPU s, and is not incremental |

I had guessed 30% for the second. So 20,000 mixed seeds need 62,000 CPU s, and this hunt had 11,200.

## The hunt

**3,470 seeds were played, not 20,000.** They lie between 2,000,000 and 2,004,000. They had 1.9 million ticks, 8.5 million accepted inputs and 29,000 faults. No final state or answer was wrong.

| Code | Mixed | Harsh | Failed |
|---|---|---|---|
| 20981ef0, with the changes of bd324622 | 570 | | 7 |
| 3741321a, before its rebase | 510 | | 3 |
| 18204564, before its rebase | 590 | | 1 |
| a5aa4dc2 | 60 | 240 | 2 |
| 876b9023 | 100 | 180 | 0 |
| a32df19b, before its rebase | 1,220 | | 1 |

| Seeds | Whose mistake | Cause |
|---|---|---|
| 2000404 | The product's | [A venue that emptied in overload never opened again](bugs/bug-226-an-empty-venue-stays-shut.md) |
| 2001751, harsh | The product's | [A new world's leader panicked](bugs/bug-228-a-gate-that-knows-too-soon.md) |
| 2000092, 2000149, 2000377 | The oracle's | It judged bans by a client's index, and a second tab has another's ticket |
| 2000160, 2000461 | The oracle's | A ban costs a place in the queue |
| 2000492, 2000633, 2000746, 2000924 | The oracle's | A vanished player's body needs no lapse, if a steward has taken it out in time |
| 2001253, 2003541 | The oracle's | The show ended with a welcome on its way, so it did not know of a join, or of a takeover |
| 2001718 | The oracle's | A cue was logged a tick before the venue's first rules, and again after a change. A venue with no rules keeps no cue for them |

The story of at least one seed in each row was read, and all now pass. For 2001718 that shows nothing, as another change had dealt it anew.
A trial before the hunt found that the oracle cannot tell when a player with two tabs joined the queue, so it does not judge their turn.
A fixed story failed too, once it was dealt anew: [no welcome fitted on a low budget](bugs/bug-227-no-room-for-a-welcome.md).

## Planted bugs

Each bug used to have a build of its own, and a thousand seeds: 27,000 CPU s for thirteen, without the builds. Now all go into one build, behind a variable of the environment, and each hunt ends at its first find.
That seed is then played with the bug off, and must pass. All 23 were found on a32df19b, in under five minutes with the build.

| New bug | Seed | Found as |
|---|---|---|
| `queue-jumping` | 0 | P9 |
| `lanes-in-one-zone` | 5 | P10 |
| `partners-in-one-zone` | 2 | P10 |
| `change-drops-inputs` | 2 | P1 |
| `change-forgets-answers` | 2 | P2 |
| `cue-never-moves` | 9 | P10 |
| `rules-repeat-a-cue` | 4 | P2 |
| `rules-miss-a-lot` | 4 | P5 |
| `hasty-spare` | 7 | P10 |
| `broadcast-misses-a-shard` | 4 | P8 |

Of the older thirteen, `never-go-back` took seed 46, `earlier-term-counts` 26, and the rest one of the first six.

One was missed at first: a director that ignores zones as it names partners. With six gates that take three zones in turn, a gate's four neighbours are in other zones anyway. The planted bug now prefers the gate's own zone,
and the first form is left to the director's own test.

## The model

All 18 wide tests were safe on 20981ef0, in 4,300 CPU s, each within 7 GB.

| Bounds | Distinct states | CPU s |
|---|---|---|
| Any one restart and any one late message | 100,339,081 | 1,240 |
| Any two restarts amid an election | 63,975,573 | 615 |
| Two evictions and any three restarts | 36,281,024 | 457 |
| Any eviction and any restart amid an election | 24,094,663 | 200 |
| An eviction, a restart and any one late message | 14,820,474 | 152 |
| An eviction and two restarts amid an election, with any write lost | 12,750,586 | 141 |
| Two evictions and three restarts, from disks that have an eviction | 10,889,100 | 131 |
| Any one restart amid two elections | 8,916,557 | 111 |
| The same, comparing courses | 3,491,885 | 47 |
| A copy's log amid an election, in four orders | 7,297,249 in all | 182 |
| A move and any restart amid an election | 3,583,656 | 30 |
| Two evictions and two restarts, with statuses one at a time | 3,180,928 | 25 |
| Five, a wiped voter | 5,146,592 | 140 |
| Five, two rewinds while a follower counts | 2,882,128 | 88 |
| Anything, for three and for five | 20 million random steps each | 314 |
| Anything after a move, for three and for five | 3 million random steps each | 45 |
| Anything with evictions, and with evictions on old disks | 5 million random steps each | 50 |

## The long hunt

The hunt went on to 20,040 fresh seeds. 16,570 were mixed ones on b4fa386e, and 12 of those failed. None lost an accepted input, or gave a wrong final state.

| Seeds | Whose | Cause | State |
|---|---|---|---|
| 2005706, 2011901, 2013017, and probably 2015139 | The oracle's | A body that is leaving at a switch is left out of the opening, and no tick says so | Mended |
| 2011217, 2012567, and probably 2012945 | The director's | With as many lots as nodes, `Health::try_another` relieves a node that owns two, and another then gets two. Overload never ends | [Mended](bugs/bug-as-many-lots-as-nodes.md) |
| 2007874, and probably 2020445 | The log's | A body that is banned at a switch, before any input of its own, is closed with no account. So it looks long forgotten | [Mended](bugs/bug-a-ban-as-a-switch-begins.md) |
| 2006124 | The lanes' | With 5% loss they catch up at 66 ticks a second, so 600 take 17 s | [Since fixed](bugs/bug-catching-up-on-a-lossy-network.md). The seed showed it on some builds only, as its course shifts. `a_long_stall_on_a_lossy_network_is_caught_up_with_in_two_seconds` failed: after a stall of 19 s, six shows of 12 players took 0.9 to 4.2 s to come within a second of the schedule, and at most 0.3 s with no loss. It allows the 2 s that a fault may take. A quarter of the stall, which was tried first, did not show it |
| 2019495 | The simulator's | A fault strikes a part that the show does not have, probably since a change | Open |
| 2014810 | The simulator's | In a calm show with rules, one input that came seven ticks into its window was refused as late | [Fixed](bugs/bug-a-drain-that-was-a-kill.md) |

## A lot and all directors, long after a checkpoint

Mixed seed 2012945 failed again on one deal, and passed on the next. Its cause this time was not the director's overload. Most archives' disks were full for 26 s, so the last checkpoint was of tick 60. Then all three nodes of one lot died, and the directors restarted.
The lot's new lanes and the directors went through 700 ticks at 43 a second, so gates heard of no new final tick for 16 s after the healing. The ticks that had gathered meanwhile went at 135 a second, and the 20 s that P10 is given ran out.

Those three faults alone show it on both seeds that we tried, and on a662728f too. Without the directors' death neither seed fails.

By the code, and not by experiment: a restarted director announces the old ticks again one by one, and a lane asks ahead only for halos of ticks that it knows to be final. For any other it waits 12 ms for a push, which its neighbours made long ago,
and then asks. With a round trip and a job, that fits the 23 ms that a tick took. A lane that is far behind the seals could ask at once. That was not tried.

It has [since been fixed](bugs/bug-a1-restarts-freeze-the-show.md).
