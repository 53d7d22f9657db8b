# Runs of the audit

What [the audit](../../docs/audit.md) found on each commit, newest first, and the changes that were made to its checks.

At e83258b, 11 of the players' 22 stories failed, and 27 of the operators' 96. [The list](../../audit/promises.md) names the bugs. When a fix changes a command or the protocol,
the story follows, and an independent review confirms that it is as strict.

## The runs up to b4fa386e

| Run | Build | Result |
|---|---|---|
| `audit/run`, seed 1769, on 16 cores of its own: 281 players beside 1,000 bots, and 24 faults | b4fa386e | **Passed,** deadlines and guards included. 638,903 accepted inputs; 57 of 57 doctored records caught |
| The 55 operators' stories that were not played below | e296ff8f | All passed |
| The seven such players' stories, and `ban-lease` and `one-machine` again, with `--safety` | f40498a0 | All passed |

## The runs on 0b2181b5

**Later changes have not been through these runs.** They had four cores, mostly full and partly shared, and disks in memory, so they judge safety and no deadline. They found no wrong answer.

| Run | Result |
|---|---|
| `audit/run --safety`, seed 52817 | Passed, and caught 43 of 43 doctored records |
| The 18 stories of `audit/run quick`, without its rehearsals | Passed |
| Operators' stories, seed 4711, with d39c311a as the old program | Of 133, 77 passed, with about 80,000 inputs. Those include `part-is-down`, both `-other-rules`, and the five about votes, the queue and the broadcast. One failed. 55, mostly the longest, were not judged, for lack of time |
| Players' stories with `--safety`, seed 4711 | Of 27, 17 passed and three failed, with 456,936 accepted inputs. Not played: `newcomers`, the three drains, `slow-gate`, `crawling-gate` and `old-resends` |

| Failed | What the record shows | Cause |
|---|---|---|
| `long-wait` | After 25 s with no director the schedule restarted, 5.4 s later | [Bug 96](../bugs/bug-96-the-schedule-restarts.md), which is open |
| `status-when-cut` | `status` went on exiting 1, rightly: ticks took 418 ms, and parts waited for a core half of the time | Too few cores. Alone on the four cores, it passed |
| `one-machine` | Before any fault, one player got only final ticks for 11.7 s. The venue had declared overload for all of that time | Too few cores. It was not played again |
| `ban-lease` | One input had no answer. The audit's starved line delivered it half a second after that gate's last packet, as the client was changing gate. The record ended under 4 s later, before the client had another connection | Most likely too few cores. The record cannot show that the answer would have come, and it was not played again |

**What did not work.** Stories were first started beside builds, at a load of 300, and then six at once on the four cores while others still used those. Of 43 that ended, 39 failed or were void.
In 36 the venue kept players out, or did not get them playing or its parts ready, within a minute. The other three were `empty-venue`, `doors-tell` and `idle-in-a-closed-zone`, whose fans were out after 1,100 ticks, against 1,050. With the same seed and more room, those passed.
An operators' story needs about a core, and a players' story three or four.

**One launcher.** The show and the two sets of stories each had their own code for relays, processes and kills. All now use `auditor/launcher.py`, and say only which relay stands between two parts. Layouts, bots, faults and limits are unchanged.
One thing differs: as the operators' kill always did, every kill now stops all of its victims first, so that none acts on another's death. Every run in the first table used it.

**`quick.txt`** no longer expects `closing-time.toml` and `touring.toml` to miss a guard, as CI showed that they did not. The simulator shows bug 194. Nothing shows bug 112.

**A flaw in a check,** seen in another run at a load of 550: an input whose only answer is "too old to tell" is taken for refused, though it may have been applied. That can only fail a run, and takes a player who is cut off for a minute, so it was left strict.

## The runs on 3e874052 and 5aecc60d

**Changes that came after 5aecc60d have not been through these runs.** They had twelve shared cores of a 32-core virtual machine with a load of 100 to 210, so they judge safety and no deadline.
Disks were in memory, but for the runs with seeds 11 to 13. They found one wrong answer, in the feed. None had a lost input or call, an unstable answer, or a final view that differed from the replay's.

Five stories are new, written from the documents: `a-vote-under-faults`, `a-vote-through-a-repair`, `a-vote-through-changes`, `the-queue-outlives` and `a-broadcast-under-faults`.
The audit's older players needed no change, as they skip kinds that they do not know.

| Run | 3e874052 | 5aecc60d |
|---|---|---|
| `audit/run --safety` | Passed, seed 36354 | |
| The same with `--players 120 --bots 500`: 11 faults, and 43 of 43 doctored records caught | Passed, seed 966078: 49,431 accepted inputs | Passed, seed 371304: 66,907 |
| `a-vote-through-changes` | **Failed four times of four** | Passed with the same seeds: 1, 2 and 7719 |
| `a-vote-under-faults`, `a-vote-through-a-repair` | Passed with seeds 1 and 11 to 13 | Passed with 7719 |
| `the-queue-outlives` | The same | Passed with 1, 2 and 7719. Each held 249 pairs to their order |
| `a-broadcast-under-faults` | There was no broadcast | Passed with 1, 2 and 7719 |
| Operators' stories, seed 7719 | 60 of the first 63 passed. The run was stopped there, for time | Beside the new five, 32 of 33 passed: those of `quick.txt`, and 16 more, mostly of disks and worlds |

The five votes on 5aecc60d had 720 fans, 5,835 accepted words and 3,141 refused ones. All 13,630 boards that fans were sent were exact for their ticks.

| Also failed | What the record shows | Cause |
|---|---|---|
| `status-when-cut` on the first, `part-is-down` on the second | `status` did not come to exit 0, as ticks took 401 and 451 ms. Parts waited for a core 53 to 87% of the time | The computer. Neither was played again |
| `calls-under-faults`, void | The doctor of `a_key_acts_once` doubled a call that had no key, which that check rightly ignores | The audit's. It now picks one with a key, and the same record passes. **Nobody else has checked that** |

In the two larger shows, partnered players were sent every final tick while a gate failed, but the oldest came after 634 and 3,553 ms, against 500. That was not traced, and wants a quiet computer.

Not run: the players' stories, the timed show, the stories that need an old program, and the four rehearsals that `quick.txt` expects to fail, which stay listed.

**The feed that stopped for good.** After a live change, a reader who asked five times a second got 200, no events and `more: false`, for ever. `replay --events` had them all.
A new generation runs for about 3 s before its opening is stored. An archive that was asked meanwhile listed only the older generations, and kept that list for every later page.
The first guess was that the feed's low-priority thread had starved, but the replies were prompt. An archive now drops a follower that lacks the generation which the director names.

**What `./test` plays.** Only `the-queue-outlives`, which takes 30 s beside the others. The votes take 50 to 116 s, and a change has deadlines of its own that a busy computer could miss.

## The runs on d57f6aae

**Changes that came after this commit have not been through these runs,** but for the few stories named at the end. The seed was a fresh one, 39514, with a release build and disks in memory, on a 32-core virtual machine.
None had a lost input or call, an unstable answer, or a final view that differed from the replay's. Four stories are new: `one-zone`, `idle-in-a-closed-zone`, `old-bans-are-restored` and `skips-race`. No story needed a change for `Roles`.

| Run | Result |
|---|---|
| `audit/run players`, with the timed checks, each story on six cores | **20 of 27 passed.** Five of the seven that failed shared their cores with another job, and passed when played once more without it |
| `audit/run operators --jobs 8`, with d39c311a as the old program, on 20 cores with a load of 130 to 200 | **119 of 128 passed.** None was void or skipped |
| `audit/run`, on nine cores: 272 players beside 1,000 bots, 24 faults | **Passed** all 34 checks; 57 of 57 doctored records caught. 623,245 accepted inputs. Ticks were back within 1,044 ms of every fault or of the majority's return, and every player within 1,166 ms. Acknowledgement p99 42 ms |

| Failed | What the record shows | Cause |
|---|---|---|
| operators `nobody-walks-on` | A silent player walked on for 62 ticks, against 60. The shard's lead was handed back just as the lapse fell due | **The venue's. Fixed:** see below |
| operators `prune-with-damage` | A `prune` that cut nothing, and said "Deleted 0 files", deleted two notes of uptime. Three archives that share a folder had each written one for tick 1. No history was touched | **The venue's. Fixed:** it keeps notes that begin after the cut. It failed three times of three, and a build from before the latest changes does the same |
| operators `part-is-down` | The flipped byte was not noticed. The story read the number of the format, 6, as the index through which the log is cut, so it took cut entries for held ones. In another log it then found 6 cut, and now finds 764 | The story's, by inference: that run's disks were not kept. Its reader is mended, and asks the same. **Nobody else has checked that** |
| operators `the-largest-venue`, `five-power-cut`, `archives-marks-at-upgrade`, `backup-is-tried-out` | No bot got in within a minute. The bots were 7 to 34 s behind, and the venue declared overload | The computer |
| operators `full-store`, `status-when-cut` | `status` did not come to exit 0, as ticks took 419 to 1,767 ms | The computer |
| players `mayhem`, `two-old-disks-of-five`, `calm`, `one-zone`, `one-machine` | Late ticks, of up to 755 ms, or refused inputs. Another job had three of their six cores, which were 2 to 13% idle, and the audit itself stood still for 168 to 690 ms | The computer. With 30 to 41% idle, their worst ticks took 333 to 490 ms |
| players `lines-go-down` | Five players on WebSockets were back after 2.03 to 2.75 s, against 2 | Bug 87, as before |
| players `long-wait` | The schedule was put off by 5.3 s | Bug 96, as before |

**The intent that outlasted its 2 s.** A leader ends no intent while the packet of the latest input may be unreported: for 500 ms from when it saw that input, or from the close of its window if that is earlier.
Only leaders noted when they saw one. That is enough while ticks say when an input came. But after a restart of the schedule, inputs from before it lie up to 1.8 s ahead, so a leader that took over then waited the whole 500 ms.
The first guess, that the full computer had held the shard up, was wrong: other players' answers took 15 to 48 ms just then. The log's rig gives the same 62 ticks when its leader dies 1.8 s after the last packet.
Followers now note inputs too, ten times a second, for the 4 s after a restart of the schedule. At other times that costs one comparison in a wake.

On 0ed7b9a8, which has both fixes, the nine operators' stories that had failed were played once, with the same seed, on twelve cores of their own. All passed, and the same walker stopped after 46 ticks.
That commit also changes admission, a busy leader's answers and low budgets, and nothing else of the audit was run on it.

## Three changes to the stories

An independent review has confirmed that they are as strict. The faults of the first two were brought about on purpose, on 7a63bc5d, where the old story then failed and the new one passed.

| | What was wrong | Now |
|---|---|---|
| `part-is-down` | It flips byte 3,000 of a log, and insisted that the log be set aside. After a wait of 25 s that byte is in an entry that the control group has cut, which nothing reads again | It flips the same byte. Only if that is in an entry that has been cut, the replica need merely come back well. Then the oldest entry that it still holds is damaged too, and the log must be set aside |
| `barriers-at-once` | It insisted on 200 for a change of the venue that races an `add-barrier`. Held up for 0.7 s, that call rightly gets 409 | The refusal is allowed only if the call took over 150 ms, the barrier stands, and the zones are unchanged. The race is then run again, so twelve confirmed changes are still checked |
| The operators' knock | Since 8ac8e715 it reconnected after any `Displaced`. That was less strict in two ways: it excused a gate that displaced a stranger, and a `Welcome` was forgotten if `Displaced` came before the knock had left | A `Welcome` or a refusal counts, whatever follows it. `Displaced` is excused only for a number that a bot has too, and the next try has a higher `attempt` |

## The runs on 1d85fcd4

**Fixes that came after this commit have not been through these runs.** Each was run once, with a release build and disks in memory, on a busy 32-core virtual machine. The two sets of stories ran side by side, on ten cores each, with a fresh seed.
None had a lost input or call, an unstable answer, or a final view that differed from the replay's.

| Run | Result |
|---|---|
| `audit/run players --seed 4107`, with the timed checks | **23 of 25 passed.** 153 faults, 828,507 accepted inputs. **It was stopped for lack of time, so there is no result for `old-resends`** |
| `audit/run operators --seed 4107 --jobs 6`, with e83258b as the old program | **114 of 115 passed.** None was void or skipped |
| `audit/run --seed 1`, on 16 cores: 272 players beside 1,000 bots, 24 faults | **Failed one check of timing,** and passed the other 33; 57 of 57 doctored records caught. 623,347 accepted inputs. Ticks were back within 873 ms of every fault or of the majority's return, and every player within 939 ms |

| Failed | What the record shows | Bug |
|---|---|---|
| players `lines-go-down` | Four players on WebSockets, 137 to 255 ms away, were back 2.2 to 2.8 s after outages of 4 and 9 s, against 2. The other 68 were in time. The emulated TCP tries ever more seldom, so its next try came 1 to 1.7 s after the line was up, and three of the four then needed a handshake. The farthest got three ticks that it was owed after 5 s, as it had asked for some 250 and the oldest come first | 87. **This part of it was not known.** It is not new: in simulated time the client of f0d449a0 is just as slow |
| players `long-wait` | The schedule was put off by 5.3 s | 96 |
| operators `set-list-and-an-older-client` | A set list's cue was told twice | 35 |
| The show: guards hold | Acknowledgements took 51.6 ms at p99, against 50, or 51.4 beyond the least round trip. The other guards held | Not traced |

Two changed tests were read, but not run, by an independent review.

- The two tests of held keys in the client's `homes.rs` (3b85553e) ask for more than they did just before, and for nothing less.
- Bug 205's expected failure (70df4922) has the same seeds and script, and still asks that no tick be late. **But it guards less.** A tick that was late after the 2 s used to fail CI, as one of seed 6 then did: it took 454 ms, 2.5 s after the onset.
  Now any number of those count as the expected failure, and such a show skips the checks of set lists and concerts. Any other breach still fails CI.

## The runs on f0d449a0

**Fixes that came after this commit have not been through these runs.** Each was run once, with seed 1, a release build and disks in memory, on ten cores of a 32-core virtual machine whose other cores were full.
The stories were those of that commit, without [the three changes](#three-changes-to-the-stories). None had a lost input or call, an unstable answer, or a final view that differed from the replay's.

| Run | Result | Its cores were idle | Taken by the host |
|---|---|---|---|
| `audit/run players`, with the timed checks | **23 of 26 passed,** `cover` among them. 153 faults, 891,861 accepted inputs | 54% | 3.8% |
| `audit/run operators --jobs 6`, with e83258b as the old program | **114 of 115 passed.** None was void or skipped | 44% | 2.8% |
| `audit/run` | **Failed, and struck no fault,** as the audit itself hung. 252 players played beside 1,000 bots for six minutes. It was not run again | 24% | 0.4% |

| Failed | What the record shows | Bug |
|---|---|---|
| players `crawling-gate` | One tick reached four players after 501 ms, through two sound gates. All four were in one of the audit's processes, which stood still for 118 ms just then | The audit stood still |
| players `ban-lease` | 93 ticks reached 13 players late, the worst after 611 ms. 92 were in one of the audit's processes, and one in another, as those stood still again and again for up to 255 ms. The bots fell 0.6 s behind too | The audit stood still |
| players `long-wait` | The schedule was put off by 5.3 s | 96 |
| operators `set-list-and-an-older-client` | A set list's cues were told twice | 35 |
| The show: the venue goes on, the load, every input is answered | One process of 20 players left an empty tape, and never ended, so the show gave up before its first fault. It then does not wait for the last answers: the 31 inputs that lack one were sent as the players stopped | The audit's own: see below |
| The show: guards hold | Acknowledgements took 65 ms at p99, against 50, with no fault at all | Not traced. **This is the fourth show in a row on ten cores to miss it** |

The audit forked its players while other threads were polling the monitors over TLS, and a child that inherits a held lock waits for ever. The process that hung was not looked into. But in a trial with 60 polling threads,
108 of 1,320 children hung at their first connection. A fork now waits until no poll is under way, and none of 289 hung. That changes no check.

## The runs on 7a63bc5d

**Fixes that came after this commit have not been through these runs,** nor has the players' 26th story. Each was run once, with seed 1, a release build and disks in memory, on a 32-core virtual machine that was doing other work.
None had a lost input or call, an unstable answer, or a final view that differed from the replay's.

| Run | Result | Its cores were idle | Taken by the host |
|---|---|---|---|
| `audit/run players`, with the timed checks, on ten cores | **24 of 25 passed.** 145 faults, 885,927 accepted inputs | 59% | 1.5% |
| `audit/run operators --jobs 8`, with e83258b as the old program, on eleven cores shared with compilers and other tests. The load was mostly 200 to 265 | **103 of 115 passed.** 11 had a breach, and one was void | 1% | 0% |
| `audit/run`: 272 players beside 1,000 bots, 24 faults, on ten cores | **Failed one check of timing,** and passed the other 33; 57 of 57 doctored records caught. Ticks were back within 1,093 ms of every fault or of the majority's return, and every player within 1,193 ms | 22% | 0.5% |

| Failed | What the record shows | Bug |
|---|---|---|
| The show: guards hold | Acknowledgements took 59 ms at p99, against 50. The other guards held | Not traced. **This is the third show in a row to miss it,** after 63 and 54 ms. All had ten cores, which may be too few, but no run has shown that |
| players `long-wait` | The schedule was put off by 5.3 s | 96 |
| operators `set-list-and-an-older-client` | A set list's cue was told twice | 35 |
| `last-write-damaged`, `last-write-one-behind` | In each, one knock of a banned player got `Displaced`. The same player got `Banned` before and after, and nobody was let in | The audit's own, to judge by the code: it knocks with the number of a bot that is coming back, and since bug 154's fix a banned hello waits for the log, where the bot's can displace it. The knock now reconnects |
| `part-is-down` | A control replica did not set its log aside when an early byte of it was flipped. Nothing was lost | The story's, [since mended](#three-changes-to-the-stories). A start checks only the entries that it reads, and the control group cuts its log within 20 s. The story failed with the flip at 33 and 24 s, and passed with it at 12 s, as a00f0813 did at 11 |
| `barriers-at-once`, void | A change of the venue took 730 ms, and was refused as held up, since the `add-barrier` that it races was confirmed meanwhile | The story's, [since mended](#three-changes-to-the-stories): [stewards.md](../../docs/stewards.md) allows that refusal |
| `removed-at-a-stale-gate`, `generations-in-a-row`, `restore-with-parts-running`, `upgrade-with-the-store-away`, `full-control-majority`, `full-control-minority` | The bots fell 5 to 46 s behind, and did not all come in within a minute | The lack of cores |
| `cues-at-their-limit` | After `upgrade --anew`, not every part was ready within a minute. Leaders kept changing, and the venue declared overload | Probably the lack of cores |

The eleven operators' stories with no bug's number were played once more, unchanged, with their cores 46% idle. All passed but `part-is-down`. That does not replace the first run.

## The runs on 2d2bfbb5

**Fixes that came after this commit have not been through these runs.** They had a release build and disks in memory, on ten cores of a 32-core virtual machine whose other cores were full. None had a wrong answer.

The show was run once, with seed 31, after its players had learned to keep a partner that is covering. **It failed one check of 34:** acknowledgements took 54 ms at p99, against 50. All 14,000 ticks that were owed while a gate failed came in time,
and 57 of 57 doctored records were caught. The checker first crashed on this record, as a session that had just taken over got the answer to its twin's last `AskExact`. The same record was then judged by a copy that looks for the question on both tapes.

Each rehearsal was played once, and those that failed were played on a00f0813 too, but for the headliner.

| Scenario | Nodes | Cores idle | On 2d2bfbb5 | On a00f0813 |
|---|---|---|---|---|
| 400 far players who reconnect as a gate drains | 4 | 86% | **Failed** one guard: the whole crowd was 45.5 cm out, against 45 | The same, with 45.7 |
| `stalled-gate.toml` | 4 | 29% | **Void:** the bots fell behind, 22 ticks were late, and three guards were missed | Void, with 116 late |
| `touring.toml` | 4 | 85% | **Failed** one guard: 99.79% of inputs from 250 to 300 ms away were accepted, against 99.9. The worst seconds were those in which a gate failed. No tick was late | The same, with 99.86% |
| `chaos.toml` | 6 | 37% | **Void:** the bots fell behind. After everything was killed, gates were overloaded for 13 s, and two guards of provisional state were missed | Passed |
| `headliner.toml`, 100 players to a connection | 16 | 23% | **Void:** it does not fit. 10,063 of 22,005 got in, and 625 ticks reached a player late | |
| `too-much.toml`, 50 to a connection | 1 | 85% | Passed | |
| `closing-time.toml` | 4 | 65% | Passed. An input showed after 81 ms at p99, so bug 112 did not show | |

In `chaos.toml` and its last fault alone, gates declared overload after the restart in 3 runs of 4 on 2d2bfbb5, and in none on a00f0813. That did not repeat. On a fuller computer a00f0813 did so in 3 runs of 3, for 15 s or more,
and 2d2bfbb5 in 2 of 2, for 3 and 11 s. With 400 players the gates of both took 0.37 to 0.39 cores, and only a00f0813 was overloaded, once in two runs. All these runs were void, so they could not show a small difference.

The crowd and the last fault of `chaos.toml` were then played alone, three times on each commit in turn. All six runs were void, and ticks were on time again after 4.9 to 5.2 s, against 5.0 to 5.6 on a00f0813.
But **a gate declared overload in two of them on 2d2bfbb5, and in none on a00f0813.** We have not traced that. With 50 players to a connection both passed twice, with no overload.

What bug 22's held replies cost was measured with all disks on one virtual disk, whose slowest syncs took 20 to 40 ms. 1,000 players sent 15 inputs a second for 30 s. Every run passed.

| Acknowledgement at p50 / p99 / p99.9, ms | a00f0813 | 2d2bfbb5 |
|---|---|---|
| All replicas up | 22.9 / 39.7 / 42.1 | 22.5 / 39.9 / 51.9 |
| The same again | 22.9 / 40.3 / 49.5 | 23.0 / 40.5 / 48.3 |
| One replica of each group dead | 22.6 / 39.9 / 43.3 | 23.2 / 40.1 / 62.7 |

That is at most 0.6 ms at p50, and 0.2 at p99. So few runs cannot tell the last figure from the disk's own stalls. Separate disks have not been measured.

## The runs on a00f0813

**Fixes that came after this commit have not been through these runs.** Each was run once, with the fresh seed 31, a release build, and disks in memory, on ten cores of a 32-core virtual machine whose other cores were full.
None had a lost input or call, an unstable answer, or a final view that differed from the replay's.

| Run | Result | Its cores were idle | Taken by the host |
|---|---|---|---|
| `audit/run players`, with the timed checks | **23 of 25 passed.** 149 faults, 890,852 accepted inputs | 60% | 2.1% |
| `audit/run operators --jobs 8`, with e83258b as the old program, and other tests on the same cores | **114 of 115 passed.** None was void or skipped | 22% | 1.4% |
| `audit/run`: 272 players beside 1,000 bots, 24 faults | **Failed two checks of timing,** and passed the other 32; 57 of 57 doctored records caught. 615,705 accepted inputs. Ticks were back within 624 ms of every fault or of the majority's return, and every player within 1,033 ms | 24% | 0.9% |

| Failed | What the record shows | Bug |
|---|---|---|
| players `calm` | 150 ticks reached 52 players late, the worst after 708 ms. By mistake other clusters were running on the same cores during this one story, and the audit itself stood still for 178 ms. Played once more without them it passed, with 346 ms at worst, which does not replace this run | Probably the lack of cores |
| players `long-wait` | The schedule was put off by 5.3 s | 96 |
| operators `set-list-and-an-older-client` | After `restore`, a client that asks for no places was told a set list's cues again | 35 |
| The show: guards hold | Acknowledgements took 63 ms at p99, against 50. They were slow before the first fault too, and at all four gates alike. Taken 3 s at a time they went with the time of a mere `Ping`: 34 to 38 ms where that took 5 to 7 at p99, and 98 where it took 57. The other guards held | Probably the lack of cores. The server is that of 94f1742e, which had 44 ms |
| The show: a failed gate costs no final tick | One of 14,112 owed ticks came after 511 ms. The slow gate named a new partner 398 ms into that tick, and the audit's player at once hung up the old one, which had been covering. Others had the tick after 349 ms | The audit's own: [protocol.md](../../docs/protocol.md#a-partner) says to keep a partner until it has sent no frame for 400 ms, and `auditor/partnered.py` did not. It [does now](#the-runs-on-2d2bfbb5) |

## The show on 94f1742e

It was run once, with seed 1, a release build and disks in memory, on ten cores of a 32-core virtual machine whose other cores were compiling. **All 34 checks passed,** through 24 faults, and 57 of 57 doctored records were caught.
Acknowledgements took 44 ms at p99, and final state 381. Every player was served again within 0.9 s of each fault, and within 446 ms of the slow gate's (bug 104).

The operators' stories were played on 6fdc6e6f, on cores that were far too busy: **110 of 115 passed.** Two never began, and passed when played again. `set-list-and-an-older-client` is bug 35, and `prune-killed` showed bug 165, since fixed.
`two-rewound` **lost two accepted inputs,** the last before its power cut. The third replica seems to have lagged, which makes it [what is left of bug 22](../bugs/bug-22-most-disks-are-old.md), but the disks were not looked at. It passed three more times.

On 94f1742e **113 of 115 passed.** One is bug 35. In `two-rewound-control` **a confirmed ban was lost:** every part was killed about 10 ms after it, and two control disks went back while the third was behind. That is bug 22's gap of 40 ms.

## The runs on b875fcfd

**Fixes that came after this commit have not been through these runs.** Each was run once, with its usual seed, a release build, and disks in memory, on ten cores of a 32-core virtual machine whose other cores were full.
Neither had a lost input, an unstable answer, or a final view that differed from the replay's.

| Run | Result | Its cores were idle | Taken by the host |
|---|---|---|---|
| `audit/run players`, with the timed checks | **23 of 25 passed.** 151 faults, 869,220 accepted inputs. `thin-lines` had no late cue, and every story kept every budget | 57% | 2.3% |
| `quayside rehearse scenarios/far-side.toml --nodes 4` | **Failed** P4 and four guards of 28. The grid's guard held, at 1.2 s | 61% | 1.3% |

| Failed | What the record shows | Bug |
|---|---|---|
| players `long-wait` | The schedule was put off by 5.3 s | 96 |
| players `web-transport` | 18 ticks reached 7 players late, the worst after 581 ms. That one was due 6 s after a gate was killed, in a second in which the audit's own processes stood still again and again, for up to 155 ms | Probably the computer |
| `far-side.toml` | 39 ticks reached a player up to 4.6 s late, and 83 were skipped. Acknowledgements took 78 ms at p99, and 99.895% of the inputs from 300 ms and more were accepted | 86 |

On seven other cores, which were busy, `terraces.toml` passed and replayed. `thin-latecomers` had every cue in time there, but failed for three ticks of up to 507 ms, and the audit stood still for 105.

## The runs on 749d659

Each was run once, with seed 1, a release build, and disks in memory. They had ten cores of a 32-core virtual machine
whose other cores were full. No run had a lost input or call, an unstable answer, or a final view that differed from the replay's. Real power cuts and real networks were not tried on this code.

| Run | Result | Its cores were idle | Taken by the host |
|---|---|---|---|
| `audit/run players`, with the timed checks | **23 of 25 passed.** 145 faults, 864,371 accepted inputs | 59% | 2.7%, and 26% in the worst 5 s |
| `audit/run operators`, with e83258b as the old program | **114 of 115 passed.** None was void or skipped | 10% | 1.3% |
| `audit/run`: 272 players beside 1,000 bots, 24 faults | **Failed two checks of timing,** and passed the other 32; 57 of 57 doctored records caught. 564,262 accepted inputs. Ticks were back within 752 ms of every fault or of the majority's return, and every player within 1,046 ms | 17% | 1.7% |
| The show again, to look for the cause, with 112 players beside 330 bots | Every deadline and guard held, with acknowledgements at 39 ms. It failed only the check that the load was heavy enough, and does not replace the run above | 55% | 1.2% |

| Failed | What the record shows | Bug |
|---|---|---|
| players `thin-lines` | 37 cues came up to 1.1 s after their tick, to players on low budgets whose gate had failed | 105 |
| players `long-wait` | The schedule was put off by 5.3 s. One player was sent 309 kbit of their 300, and one 204 of their 200 | 96, 109 |
| operators `set-list-and-an-older-client` | After `restore`, a client that asks for no places was told a set list's cues again | 35 |
| The show: ticks are final in time | Four ticks were not final after up to 418 ms. Three fell due about 0.2 s after a cut was healed or five sim nodes were started again, and one 2.1 s into a gate's pause | Probably the lack of cores |
| The show: guards hold | Acknowledgements took 62 ms at p99, against 50. The other guards held | The same |

### What the stories do not hold

Promises that no story holds, or holds only loosely, were tried on the same commit with another client and checker, which are not in the repository. Sessions joined, resumed, left, changed role and were taken over, moved and removed, on shared connections,
through 234 faults: kills, pauses, partial cuts, wiped disks, drains and `upgrade`. Its 2,910 sessions had 155,644 inputs accepted, and none was lost, doubled or given two answers.
The rates of W11, `Idle`, the ages of ticks that `AskExact` serves, the walls and calm of S10, and moves across `upgrade` held too. These did not:

| Promise | What was seen | Bug |
|---|---|---|
| S8 | A spectator who resumed was never told the cues that had ended meanwhile | 117 |
| S6, P6a | A player who showed a ticket for another role behind closed doors lost their body, and was turned away | 121 |
| W5 | A player who was back after 87 to 90 s could have been shown out | 122 |
| W19 | A control replica that was cut off from the others said that a friend was not in | 128 |
| W17, S7 | A partner welcomed a resume with an expired ticket, or one of a dropped key | 129 |
| S12, cues.md | Stopping a set list ended the operator's own cue on one of its topics. A performer took one of the operator's 16 places | 135 |
| P3a | While the venue waited, late inputs had no answer, and were then accepted or too old to tell | 140 |
| W3 | An ended session's seat gave no answers after 10 s. A hello that had been told `Banned` was welcomed after an unban | 154 |

## Earlier runs of the stories

No story of these had a lost input, an unstable answer, or a final view that differed from the replay's, but for `faulty-node-alone`. The cores were shared, and some plays that starved were played again.

| Commit | Players | Operators | The show |
|---|---|---|---|
| 69455a5 | 22 of 25 passed. `thin-lines` (105) and `long-wait` (96, 109) failed, and `calm` was void in overload. On 155725d `calm` passed, and the other two failed again, with every budget kept | 111 of 114 passed. `set-list-and-an-older-client` (35) and `reserve-control-majority` (116) failed, and `full-control-majority` was void (116) | Not run |
| 5f14f23, in the dev profile | Only three were played | 110 of 113 passed, one was skipped, and two failed for mistakes of the audit | No wrong answer. Four timed checks failed, with its cores 93% busy |
| 3eedaac | 19 of 22 passed. `newcomers` (76), `thin-lines` (105) and `long-wait` (96, 109) failed | 93 of 96 passed. `set-list-goes-on` failed (35), and two for mistakes of their own. In `faulty-node-alone`, added later, 340 ticks did not replay (20). `no-checkpoint-for-20-minutes` passed on e72a0e6 | Five timed checks failed, with its cores up to 90% busy. About 60 ticks took up to 434 ms, and acknowledgements 107 ms at p99. The slow gate's players waited up to 2.3 s (104) |
| b2a457e | 15 of 22 passed. Two failed for bugs 76 and 96, and five failed timed checks while the audit itself stood still. Played again, four of those passed, and one showed bug 101 | 92 of 96 passed. One showed bug 100 | Four timed checks failed, and passed with a third of the load |

One thing in `rolling-drain` on b2a457e was not explained: a player whose process was stalling went on greeting a drained gate for 3 s, though a standby was ready.

### The rehearsals on 3eedaac

These are fault tests that used to run on many machines, by `quayside rehearse`. Each was run once, on twelve cores. None had a wrong answer.

| Scenario | Nodes | Result | Bug |
|---|---|---|---|
| `chaos.toml` | 400 | **Void:** with a connection for each player the bots fell behind, and 589 ticks were late | |
| The same, with 50 players to a connection | 400 | Passed. After everything was killed, finality took 2.9 s | |
| `half-the-house.toml` | 16 | **Void:** 11,799 of 40,000 got in, and the bots fell behind | |
| A copy with 8,000 players | 8 | Passed. The 4,000 who reconnected were playing within 1.3 s | |
| `drain-after-drain.toml` | 5 | Passed | |
| `far-newcomers.toml`, `touring.toml` | 5, 4 | **Failed:** 39 and 23 ticks reached a player up to 2.3 s late. In the second the whole crowd's worst frame was 102 cm out | 76, 85 |
| `far-side.toml` | 4 | **Failed:** 40 ticks reached a player up to 4.1 s late, 63 were skipped, and a grid took 8.4 s | 86 |
| 400 far players who reconnect as a gate drains | 4 | **Failed** two guards: the whole crowd was 46 cm out, and 118 in its worst frame | 85 |
| `too-much.toml` | 1 | **Failed** two guards: the own body in 98.6% of frames, and a worst frame of 77 cm | 111, 85 |
| `closing-time.toml` | 4 | **Failed** one guard: an input showed after 104 ms at p99 | 112 |

The rest of this page is about the show, and its earlier runs.

## The promises

Unless a row says otherwise, the results are those of b3786de, which spoke protocol 1. [The runs on protocol 2](#the-runs-on-protocol-2) are listed apart. On b3786de two full runs on one computer passed. One on real machines, with power cuts, kept P1 to P11 and **missed a guard**, as it was then judged.
Two checks have [since been mended](#two-checks-mended).

| | How it is tested | Result | Outside it |
|---|---|---|---|
| P1, P2 | Every final view of the audit's bodies faces as the accepted input with the highest number so far says. In exact states `last_input` and the intent match, and `trail` changes when an input was accepted and only then. Every answer to a number is the same, through any gate and after any restart | Held, also through six real power cuts | SIGKILL spares the page cache: only real power loss shows that a write was synced |
| P2, across a change of gate | The same checks, on inputs that both a hushed gate and the new one answered: 1,170 in the two full runs, 23 of them after a `Move`. A `Move` names another gate or none | Held | The 2 s for which the old gate serves; which gate is named |
| P3 | Every input has an answer. None first sent over 303 ms into its tick is accepted (500 ms with `--safety`), nor any over 30 ticks ahead | Held | Acceptance by band of delay |
| P4, P7 | Players ask for each tick just after its 400 ms: `NotFinalYet` from a sound gate is a breach, unless within 2 s of a fault's onset. So is a tick that nobody has seen after 500 ms, a player with no fresh final state for over 2 s, or a schedule or clock that slips | Held. An earlier commit [missed it](#the-miss-on-ae7a669) | Lateness of a millisecond or two. Slow machines other than a gate's, wrong clocks, full disks. After a lost majority the 2 s run from its return. They stretch to at most 10 s, for ticks only until one is seen final within 400 ms, and for a player only until it is served; the time is reported. A fault that strikes before then shares that allowance |
| P5 | All copies of each (tick, body), and of each digest, are equal, and equal to later queries | Held | Provisional state |
| P6 | A player keeps its body until it leaves. Each body is found from `since` until then, and is gone after. The nodes' counts add up at the end | Held | Who owns a body cannot be seen from outside |
| P8 | `quayside replay` of three lengths of the history, one in 7 pieces, ends in the digests that clients got. Exact states are found byte for byte in the checkpoints that it verifies | Held | The replay is the program's own. The audit cannot compute a digest |
| P9 | Latecomers get just the spare places, and the rest are told `Full`. Nobody who is in is turned away or closed out | Held | That overload is declared when it should be, and passes |
| P10 | All of these under the faults above. The venue goes on after each, and no process ends by itself | Held | Groups of five; faults that overlap |
| P10, the wait for finality | With `--outage`, all directors are dead for 30 s. The next schedule begins at most 20 s of ticks after the fault, and no input is accepted for a tick over 4 s beyond that. Those that are accepted meanwhile are held to P2 | Held | How soon it goes on. The wait for a checkpoint |
| P11 | No ticket, and seven kinds of bad one, on both transports; another's body; `/status` and `/metrics` without the token; inner ports with no certificate, a forged one and the gates'; garbage at every port. The honest twin of each kind must get in | Held | A ticket is a bearer's: whoever steals one is that player. Memory. The gates' certificate is not checked |
| P11, standbys and `Hush` | A `StandBy` with a bad ticket gets only `Close`. With a good one it gets only `Ready`, whatever it sends, and its `Hello` with a bad or since expired ticket is refused. A player's frames go on after a `Hush` from another player, a standby, a stranger, another seat of its connection, or for another attempt; its own stops all but its final ticks | Held | These are tried before the faults, at one gate. One standby for a player; no `Ready` from a gate that is cut off |
| Guards | Acceptance, acknowledgement, ages and traffic, outside faults. From an acknowledgement the player's least `Ping` round trip of the whole run is taken off when attached, and the figure is also printed without that. Nothing else is taken off for the link, or for the audit's own delays | Held on one computer. **On real machines acknowledgement p99 was 50.9 ms, against 50,** as then judged, with nothing taken off; beyond the round trip it was at most 49.8 ([below](#the-miss-on-b3786de)) | The other guards. The 10 s after a majority's return. Attached, a delay that a gate adds to every packet outside its `Pong` stamps counts as the link's |

### The promises of protocol 2

Those marked *timed* are not asserted with `--safety`. None of these has been tried on real machines.

| | How it is tested | Result | Outside it |
|---|---|---|---|
| Partners | An input sent to both gates gets one answer and acts once. *Timed:* from 500 ms before one gate is paused, killed, stalled, restarted or slowed until 2 s after that is undone, every partnered player is sent every final tick within 500 ms, and 99.9% of inputs that reach a sound gate in time are accepted | One answer: held. **Two ticks were lost in one run,** and ticks came late on a busy computer | A whole machine, a cut or a drain. Lines with delay or loss. Only one of these players uses WebTransport |
| One ticket in two places | All its sessions have the same body, and no two share an input number. Each older one is told `Replaced`, gets all its answers, and has nothing accepted that it made after the newer was welcomed. The body's final views follow just the accepted inputs | Held | Running out of numbers |
| Bans | From a second after a ban, its player cannot join, stand by or watch at any gate, whatever that gate's fault. Nothing that they make after `Banned` is accepted. *Timed:* they are told, and their frames end, within 1 s of the call | Held at sound gates, and after a kill of everything. [At first not at a gate that missed the ban](#a-gate-that-missed-a-ban) | A banned player's partner connection. Unbanning, removing, moving, stewards' tokens |
| Cues | No cue has two numbers or two verdicts, though the performer repeats it at other gates. Every player who stayed gets every cue that was confirmed. *Timed:* before its tick | Held | Refusals, set lists, what latecomers get |
| Lapses | A lapse sets pace and stance to 0, and changes nothing else of the intent. *Timed:* the intent holds through 3 s of pings and 1.2 s of silence, and is gone in the tick that starts after 2 s of it | Held | A player whom only the partner hears |

### The runs on protocol 2

These are the runs before [b2a457e](#earlier-runs-of-the-stories). All were on one 32-core computer, which until a4513a3 was busy with other work. *Load* is its load average.

| Run | Commit | Result |
|---|---|---|
| `--safety`, before the new checks, seed 912976, load 60 | 46fc310 | **Failed** "hush silences only its own seat". The check was out of date: it wanted no frames at all, and final ticks now go on. It now wants no provisional state, and those final ticks. |
| The same with that check mended, seed 451394, load 80 | 46fc310 | **Passed;** 31 of 31 doctored records caught. |
| `--safety` with the new checks and the old one of `Hush`, seed 140534, load 80 | 46fc310 | **Failed** that check alone, once a crash of the checker was mended. Not asserted: a final tick came 545 ms old while a gate was paused. |
| `--safety`, twice, seeds 387338 and 322232, load 30 | 46fc310 | **Passed;** 42 of 42 caught. |
| Full, 232 players beside 200 bots, 24 faults, seed 766107, load 45 to 87 | 46fc310 | **Failed** four timed checks, and passed all 25 that are not timed; 56 of 56 caught. 445,450 accepted inputs, 127 sessions of one ticket, 52 bans, 220 cues. Nine questions found a tick not final after up to 430 ms; two players waited 2.3 and 2.1 s, from a moment with no fault; acknowledgement p99 was 159 ms, provisional state 237 ms old and final state 559. The record cannot tell these from the computer's load. **[One partnered player missed two final ticks](#two-ticks-lost-in-a-move),** which load does not excuse. |
| `--safety`, seed 46287, load 90 | 5d9831c | **Passed;** 42 of 42 caught. |
| Full, the same players, bots and seed, load 65 to 95 | 5d9831c | **Failed** four timed checks, and passed all 25 that are not timed; 56 of 56 caught. 28 breaches of the 400 ms, and 151 waits of over 2 s for fresh final state; acknowledgement p99 168 ms, provisional state 255 ms old and final state 577. Partnered players got all 14,112 ticks that they were owed, but up to 918 ms old. |
| Full, 272 players beside 1,000 bots, the same seed. The load rose from 15 to 76 as it ran | 5d9831c | **Failed** the same four, and passed all 25 that are not timed; 56 of 56 caught. 537,068 accepted inputs. 14 breaches of the 400 ms and 19 waits of over 2 s, all after 175 s; acknowledgement p99 144 ms, provisional state 256 ms old and final state 576. Partnered players got all 16,576 ticks, but 1,251 of them late, up to 1,254 ms old, all from the slow gate on. In the first 150 s, with 18 of the faults begun, every deadline and guard held: at worst 49.9, 73 and 385 ms. |
| Full, the same players, bots and seed, on a quiet computer **that was itself frozen for 4 s and for 85 s** | a4513a3 | **Failed** 13 of the 34 checks, 8 of them not timed; 57 of 57 caught. 308,350 accepted inputs. Eleven of the audit's own processes crashed at the eighth fault. [The record shows no fault of the venue's, and cannot show that deadlines hold.](#the-frozen-run-on-a4513a3) Run once. |
| `--safety`, the same seed and program, to look at the clock | a4513a3 | **Passed;** 43 of 43 caught. |
| Full, the same seed, on a quiet computer whose clock ran true | d7c8c3d | **Passed** all 34 checks; 57 of 57 caught. Ticks were late after 4 of the 24 faults, and back within 682 ms; every player within 983. Acknowledgement p99 35 ms. Run once. |

Of these full runs only the last passed. No other had a computer that was both quiet and steady. In the first full run no tick that reached a partnered player was over 416 ms old.

### The frozen run on a4513a3

The computer is a virtual machine. It stood still twice, for 4.4 s and 84.5 s, and each time its wall clock then jumped by that much. A loop that only noted the time has the same gaps.
The venue's clock does not follow such a jump, [by design](../../docs/running.md#clocks). The audit's is the wall clock.

| Failed | What the record shows |
|---|---|
| Every input is answered (218) | The first kill of everything set the venue's clock forward by those 89 s. The audit's players worked out a tick that could not be packed, and 11 of its 12 processes of ordinary players crashed. All 218 were sent in the 4 s before that, and never asked about again |
| Final views and exact state show just the accepted inputs (36,153 and 203) | All are of 15 bodies that had such an unanswered input. Each wrong facing in a view, and each wrong `last_input`, is that of one of those inputs, in or after its tick |
| Nothing outside the window is accepted (49,174) | The check sets its clock once in 5 s. By the `Pong`s just before and after each input, none of the 308,350 was sent over 303 ms into its tick. Five that were sent as everything was killed are in time only by one of the two |
| Bodies, cues received, the venue goes on, the load | The crashed players never came back. All 187 who lacked cues had been gone for over 200 s |
| Ticks, players served, cues in time | Every breach lies between the first freeze and that kill, but for the waits of the crashed players. The guards' ages are 85 and 91 s, which is the jump |
| The schedule is kept (45) | Three are the freezes and the restart after them. **The others are not fully explained:** see below |

From the start, before any fault or freeze, the venue's clock lost about 5 ms a second against the wall clock. That stopped 340 s later, with no fault near, and it then gained the 0.2 ms a second that it may.
The loss was smooth, though gates correct their clocks only once a second, and so points to a wall clock that was being stepped. But the record holds no monotonic time, and cannot prove that.
In the run with `--safety` both of the computer's clocks were watched. They kept together, and the venue's kept within about 1 ms of them.

Answers were stable, clients and the replay agreed, and the checks of bans, sessions, lapses and intruders passed. Partnered players were sent all 16,352 ticks that they were owed, at most 418 ms old by that doubtful clock.
But the last 16 faults met only about 50 of the audit's players.

### Two ticks lost in a Move

A slow gate sent a partnered player `Partner` and `Move` together, both naming the partner that was covering for it. The player hung up that partner, sent `Hush`, and hung up the old gate
on the new one's `Welcome`, all as [protocol.md](../../docs/protocol.md) says. The old gate had got to tick 5,218, and the new one began with 5,221. The audit's player did go to another gate than the one named, and
has since been mended. A new gate then began with its newest tick, so this was open to any client that hung up on a gate that was behind. Now it begins about four ticks earlier, and a client [asks for any that it lacks](../../docs/protocol.md#a-final-tick-that-has-not-come).

### A gate that missed a ban

In the runs above, a gate that was paused or cut off when a ban was made let that player watch as a spectator, or stand by, until it had caught up: up to 2.3 s after the ban. Nobody got a body that way.
The audit only counted these. Gates now hold [a lease on the ban list](../a-lease-on-the-ban-list.md), and the audit fails if any gate lets a banned player in, under any fault.

### The runs on protocol 1

| Run | Commit | Result |
|---|---|---|
| Full, on a quiet 32-core computer: 243 players beside 1,000 bots, 18 faults | d88012f | **Passed.** 335,206 accepted inputs, 1,009,772 final scenes, 85,237 exact states. No tick was late after any fault that left a majority and more than one sim node; ticks were back within 343 ms after the others, and every player within 899 ms. |
| The same, after the last changes | 03f45b2 | **Passed.** 352,180 accepted inputs; ticks back within 413 ms, and every player within 1,138 ms. |
| Attached to four real machines: one loses power, and then all do | c579b34 | **Failed P3.** Three inputs were accepted for a tick from before the power cut, 9 s after it began. Gates judged old ticks by the restarted schedule, which made the last few seem recent. Fixed in d88012f. |
| The same again | d88012f | **Passed.** 295,384 accepted inputs; 12,890 answers were given again after the power cut. Ticks were back 283 ms after the machines were. |
| The same, with standbys, 256 players and no bots | d19ac91 | **Passed.** 1,165,571 final scenes; 35 of 35 doctored records caught. Ticks were back 66 ms after the machines were. |
| Twice, with 80 players, on a computer with a load of 100 | 372d5c1 | Safety held; deadlines and guards were missed. It showed that an overloaded gate never made up its arrears of final ticks, which 1c4a65a mended. |
| Full, on a quiet 32-core computer, with standbys, a drain and a slow gate: 262 players beside 1,000 bots, 20 faults, seed 79350 | ae7a669 | **Failed** "players are served again in time", and passed the other 21 checks. 476,685 accepted inputs, 1,330,599 final scenes, 113,457 exact states; 35 of 35 doctored records caught. Ticks were back within 421 ms of every fault. Run once. |
| The same, seed 79350 | b3786de | **Passed.** 472,928 accepted inputs, 1,290,017 final scenes, 109,719 exact states; 35 of 35 doctored records caught. Ticks were back within 428 ms of every fault or of the majority's return, and every player within 1,138 ms. Acknowledgement p99 34 ms. |
| The same, with a fresh seed, 628549 | b3786de | **Passed.** 450,303 accepted inputs; 35 of 35 caught. Ticks were back within 369 ms, and every player within 954 ms. Acknowledgement p99 35 ms. |
| `--safety --outage --players 240 --bots 1000`, seed 388980 | b3786de | **Passed;** 33 of 33 caught. Sealing stopped 591 ticks after the fault. 2,389 inputs were accepted for the next 118 ticks, and the 38 that were answered for later ones were `Early`. Ticks were in time 1 s after the directors were back. |
| Attached to four virtual machines of 4 cores, with 256 players and 1,000 bots on a fifth. Each loses power in turn, taking a log leader three times and the leading director once; then all do, twice. Seed 968968 | b3786de | **Failed** "guards hold", and passed the other 21 checks: acknowledgement p99 50.9 ms (at most 49.8 beyond the round trip, worked out afterwards). 543,239 accepted inputs; 35,285 answers were given again after a power cut; 35 of 35 caught. No tick was late for the loss of one machine, and they were back within 362 ms of the return of all; every player within 830 ms. A file that was never synced came back empty from each cut. |

Each run on b3786de was made once.

### The miss on b3786de

On the virtual machines, acknowledgement p99 was 50.9 ms. It was 59 ms in the 34 s before the first fault, and 42 ms from then on, and alike at all four gates.
In the worst 20 s a mere `Ping` took 30 ms at p99, against 7 to 9 in calm stretches later, while gates and log leaders used about a tenth of a core each, as they did later.
The bots, on the audit's machine, fell up to 30 ms behind at about that time. That points to the audit's machine or the network, but the record cannot tell those from a gate that was
kept waiting for its core. The guard leaves out the player's own round trip, here 3.7 ms at the median, and the audit then did not.

The run's tapes are gone, so the mended audit cannot judge it, and it stays a failure. An extract is left, with each input's wait and each `Ping`'s round trip, but not whose `Ping` it was.
It gives the 50.9 ms again (50.898 against 50.895, as it keeps a few inputs that the check leaves out). The least of all its 44,610 round trips is 1.098 ms, and no player's least can be less.
So the mended check would have given **at most 49.8 ms**. That is a thin margin, and over the whole run: the first 34 s alone would not be brought under 50 by it.

### Two checks mended

- **Acknowledgement.** The guard is "beyond the player's own round trip", and the check took off none. The check was changed after the miss. When attached, it takes off that player's least, the smallest of its measured round trips. On one computer it takes off nothing, as before. The limit is still 50 ms.
- **After a lost majority.** The whole 10 s were allowed, and the next fault or two fell within them, so their own 2 s were not asserted. The allowance now ends with the recovery, or 2 s after the return if that is later. The faults, their timing and the load are as before.

There are three more doctored records: answers that are slow by a microsecond, and a late tick and a waiting player soon after a recovery. The old checks let the last two through.
The records of the three runs of b3786de on one computer were judged again, and pass. In the full ones 38 of 38 doctored records were caught, and acknowledgement p99 is 34.2 and 34.9 ms,
or 34.4 and 35.1 with nothing taken off. The one with `--safety` has no deadlines, and gives 33 of 33 as before. No other run was judged again.

### The miss on ae7a669

Seventeen players had no fresh final state for up to 4.4 s, against 2. Of that, 2.5 s is a kill of everything, which is excused. But their wait began
up to 1.4 s before it, with no fault in force: a pause of another gate had ended 3.4 s earlier, and had left this one 560 players.

The gate went from 0.35 of a core to a whole one, with no more players. It sent about five frames a second, and final state in them was 600 to 830 ms old.
It heard of ticks in time, within 322 ms, and the other gates served as before. After 1.2 s it called itself overloaded and sent `Move`, and 0.1 s later everything was killed.
So the record cannot say whether those players would have been served within 2 s. The stall is the venue's, and the record does not show its cause. Gates had five more
spells of a second or more at a whole core outside the slow gate's fault, and none of those left a player waiting for 2 s.

Gates have since been [changed](../spells-of-slowness.md) in what they give up when slow. In the two full runs on b3786de there was no such spell: no gate used over 0.88 of a core in any second,
with up to 953 players, and none called itself overloaded outside the slow gate's fault. So those runs do not show how a gate now comes through one. Nor does a seed bring one back: it does not fix
the players' moves, the victims or the timing. Under the slow gate's fault, every player was served again within 967 ms.

## Each promise at e83258b

The ids are those of [the list of promises](../../audit/promises.md), and the numbers those of [bugs](../bugs/README.md). The audit had about 400 bodies on one computer.
*Held* means only held in these stories, and *not tried* that no story tried it then.

| Promise | Found |
|---|---|
| A1 | **bugs 5, 22** |
| A2 | **bugs 1, 46, 76** |
| A3 | held, as far as players see |
| A4 | **bugs 1, 45, 46, 54** |
| A5 | not tried; misses.md has misses |
| P1 | **bug 22**; syncs not seen |
| P2a | held |
| P2b | **bug 37** |
| P2c | held |
| P3a | held |
| P3b | held without faults |
| P4a | not tried; misses.md has misses |
| P4b | **bugs 1, 43, 46, 76, 77** |
| P4c | **bug 96** |
| P5a | **bugs 1, 22, 30** |
| P5b | held |
| P6a | held, as far as players see |
| P6b | held |
| P6c | not tried |
| P7 | **bugs 45, 46** |
| P8 | held |
| P9 | **bugs 1, 54** |
| P10a | **bug 1** |
| P10b | held |
| P10c | **bug 22** |
| P10d | **bugs 9, 10** |
| P10e | held |
| P11a | **bug 19** |
| P11b | not tried |
| P11c | not tried |
| G1 | **bugs 43, 76** |
| G2 | **bugs 43, 46, 77** |
| G3 | **bugs 1, 43, 46, 76, 77** |
| G4 | not tried |
| G5 | not tried |
| G6 | held; 203 of 200 once |
| G7 | **bugs 1, 43** |
| G8 | not tried; misses.md has misses |
| G9 | not tried; misses.md has misses |
| G10 | not tried |
| W1 | held |
| W2 | **bug 37** |
| W3 | **bug 37** |
| W4 | held |
| W5 | held |
| W6 | held, but see bug 77 |
| W7 | held (`--safety`) |
| W8 | held, but see bug 76 |
| W9 | held |
| W10 | held (`--safety`) |
| W11 | not tried |
| W12 | **bug 1** |
| W13 | **bug 1** |
| W14 | held |
| W15 | held |
| W16 | **bug 55** |
| W17 | held (`--safety`) |
| W18 | not tried |
| W19 | not tried |
| W20 | **bug 1** |
| C1 | **bugs 43, 76** |
| C2 | not tried |
| C3 | **bug 55** |
| C4 | held, but see bug 77 |
| C5 | not tried |
| C6 | held |
| C7 | not tried |
| C8 | held |
| C9 | **bug 45** |
| C10 | **bug 61** |
| C11 | **bug 22** |
| C12 | **bugs 6, 30** |
| C13 | not tried |
| C14 | held |
| C15 | not tried |
| S1 | held |
| S2 | **bug 46** |
| S3 | **bug 33** |
| S4 | **bugs 2, 3, 31** |
| S5 | **bugs 32, 34, 52** |
| S6 | **bug 54** |
| S7 | **bugs 19, 53** |
| S8 | **bugs 35, 43** |
| S9 | **bug 35** |
| S10 | not tried |
| S11 | not tried |
| S12 | not tried |
| S13 | not tried |
| S14 | not tried |
| S15 | **bugs 52, 53** |
| O1 | held |
| O2 | **bug 45** |
| O3 | **bug 62** |
| O4 | held |
| O5 | held |
| O6 | **bug 68** |
| O7 | held |
| O8 | held |
| O9 | **bugs 4, 30, 33** |
| O10 | **bug 5** |
| O11 | **bug 6** |
| O12 | not tried |
| O13 | not tried |

## A restore that was killed between two files

`restore-killed` failed once, on 0331a08f. The kill fell between the new generation's checkpoint and its opening. A second restore within that second chose the same tick, found a checkpoint that was not its own, and said that history had forked.
Nothing was lost, and by reading a later try would have worked. The code was older than that day's changes. A restore that takes a store over now opens after every checkpoint in it.
