# Tests that fail once

Three runs of CI in a row failed, each for one test that had passed before. Two were rare bugs in the product. So the tests that use
real sockets, processes, clocks or browsers were run again and again for 70 minutes, and the newer ones were read for races.

The computer had 20 cores for this and much else, at a load of 150 to 830. A test got one to three cores. That finds what stalls
bring out. It says little of a quiet computer, and a few runs of a test cannot find a failure that comes once in a hundred.

## Runs

From 0b2181b5 to bbdacce4, with `opt-level = 1`. After the first ten minutes the folders were in memory, so syncs cost nothing.

| Suite | Runs | Failed |
|---|---|---|
| Process tests, one at a time, mostly the newer ones | 401 | 9 |
| The whole process suite in one program, two at a time | 1, of 159 tests | 4 tests |
| The unit tests of transport, xdp, client, c, server, rehearsal and the program | 13 of each | 0, and 1 in another run |
| Each of the 14 files of `web/test` | 2 to 4 | 2, and 2 tests of a run that was stopped |
| `audit/run --safety` | 13 | 2 |
| The operators' stories of `audit/run quick` | 45 | 2 |

The packages' tests, with those of C and C#, and `tools/test-s3` were not run.

## Causes

| Failures | Cause | What was done |
|---|---|---|
| 2: a friend, and a fan with a new name, landed 150 m away | Most likely the product: a gate gave up asking where the friend was after 300 ms. No record shows that it did. | It waits for 2 s. The join needs the same group, so that delays hardly anyone. A test in virtual time holds it. |
| 1: `EADDRINUSE` in `homes.test.ts` | The relay took a UDP port because it was free for TCP. That needs no load. | It takes one that is free for both. |
| 1: no gate had refused the first ban after the audit's power cut | The audit knocked for as long as faults lasted, with half a second for each handshake. | It goes on until a gate has answered. |
| 1: 114 of 120 connections were heard | A gate refuses a handshake that has waited for 3 s. A pause of 3.5 s brought that out in 4 runs of 8. | The test dials those again, and fails on any other closing. 4 of 4 pass with the pause. |
| 1: a zone that was back had no leader after 60 s | The lead goes back after 20 s without a stall, and the second time after 80. | The test was wrong to expect it in 60 s, and now waits up to ten minutes. The deadline moved to virtual time: the simulator's `a_zone_that_has_returned_has_its_leaders_back_within_half_a_minute`, beside the log's own test of 25 and 85 s. |
| 9: not everyone had played on after 60 s | Starved gates were at 150 to 450% and kept the doors shut. Such a test needs two cores. | The stages, below. |
| 6: time-outs of joins, calls, a form and `upgrade` | All came while syncs took seconds, behind what compilers had written. | The stages, and a `sync` after the builds. |
| 1: the audit found an input applied that was not accepted | Starved gates took no handshake for 70 s. After 83 s the input's only answer was `TooOldToTell`, which the audit takes for a refusal. | Nothing. It takes an absence of a minute. |

Reading found two more, which were never seen. Two stories that run side by side could draw the same loopback addresses, so each now
has ports of its own. `Port::bind` lets a port go before it shares it, and another test may take it meanwhile.

Two wrong guesses: that the audit's own players had starved (they use 5% of a core), and that `nice` keeps a build out of a test's
way. With the kernel's autogroups it does so only within one session.

## Stages

`./test` used to start everything at once: clusters and browsers ran beside the simulator, a release build and six test programs of
32 threads each. Many tests rightly fail when a cluster is short of cores, and teaching each to bear that would blunt it. So now all
that only computes runs first, then the unit tests with sockets and the packages, then browsers and processes, and then the audit.
By the parts' earlier times that adds six or seven minutes to 21.

## Were any eased?

A review read every change to an existing test or check from 0b2181b5 to 2244c5de.

| Change | Verdict |
|---|---|
| `Deployment::kill` waits for the locks; a woken replica must stand anew, unless the change was given up | As strict, but for the time allowed |
| The transport's test of threads dials again, in its first round and after 3 s | As strict about changes of address |
| The broadcast's tests of a break and of an upgrade; halted rules; the audit's banned guest; the simulator's cues and bans | Stricter |
| Prune's full store, the slow disks' helper, the audit's launcher, the relay's port, the stages of `./test` | The same assertions |
| Two expected failures leave `audit/quick.txt` | They checked nothing else. No test now shows bug 112 |
| The queue's order is not judged in a random storm; a steward's removal ends an intent | No earlier test is such a show |
| A rehearsal counts P6's 2 s from when a packet can have left, and excuses a gate's stall after the script | Looser, where a bot or a gate was seen to stall. Both were false alarms, and each has a test on either side of the line. P4 does not catch a stall after the script, so that now fails nothing |

**On a quiet computer** the whole of `.ci/run` then passed in 25 minutes, with its first build already made, and `./test quick` in 101 s after a one-line change to the gate. The process tests passed a second time.
The browser tests did not: `queue.test.ts` called a director before the demo had started one. Every test's first call now waits until one answers.

## Each test alone

Four runs of CI were then refused, each for another test. Tests of one program still shared a machine's ports: a cluster's are reserved only while the process that planned them lives,
and every copy of a fixture names the same ones. They also shared a process, so one test's fork held another's locks until it ran its program.

| Option | Verdict |
|---|---|
| A loopback address for each test that restarts parts | Mends the tests that were thought of. Fixtures and `up` name 127.0.0.1, and forks still hold locks |
| A network namespace for each test's thread | Needs root, and forks still hold locks |
| `cargo nextest` | A process for each test, but one more thing to install, and the ports are still shared |
| **A process, a network namespace and a temporary folder for each: `tools/each-alone`** | Chosen. It also counts the tests that run `upgrade` among the four at once, names a test that hangs, and prints each failure's output whole |

One test was wrong. `a_show_outlives_the_loss_of_every_checkpoint…` looked once for a rebuilt checkpoint, after a wait that could end before any archive had started. It now waits for the rebuild, and then for play to go on.

Disks stay real, and four clusters still run at once. Property tests and the audit drew new cases in every run, so a run could fail for a bug that had nothing to do with the change. `./test` now fixes their seeds.
`.ci/run` goes on after the lints have failed, and ends with every failure's name and first lines.

Three tests still failed on a computer that many builds shared, at loads of 300 to 900, where syncs took seconds.

| Test | How | What is known |
|---|---|---|
| `faults::a_crash_or_a_pause_in_a_handoff…`, twice | The doors shut at 534 players, so no handoff came to strike in. And six intents ended while their players were heard | The first needs cores. In the second players' frames were 5 s late. It looks like [a starved gate's](a-starved-gate.md), which is a known issue, and was not traced |
| `broadcast::the_time_in_which_a_broadcast_was_switched_off…` | Not everyone had played on after 60 s | Not traced. Starved gates have kept the doors shut so before |
| `continuity::a_restore_just_after_an_upgrade…` | Its first call had no answer in 3 s | It tries once |

`fleet::machines_that_share_only_a_plan…` failed once in the first way, at a load of about 80 on ten cores: its fault found no handoff to strike in, as the venue was overloaded.

## What is known of those four

| Test | Cause | What was done |
|---|---|---|
| The handoffs of `faults::` and `fleet::` | The tests'. A venue that is short of cores rightly has only 500 places, and a second lot takes over 750 bodies. At a load of 150 one run let in just 500, on one node | Their scenarios set `bodies_per_node = 1500`, so 500 bodies make two lots, and 1,000 make three where they made two. Crowds, faults and assertions are as before |
| `continuity::` | A director gives the log 3 s, of which an unban takes one, and then says to repeat the call with its key. Why the log took longer was not traced, though syncs took seconds | Nothing. A retry for 60 s was added, and taken out again: it eased the test, and fixed nothing |
| `broadcast::` | Not found. It passed at that load. The wait that failed is `Show`'s own, for 120 players to be let in and have ten inputs accepted | Nothing |

The six intents that ended early were never traced, and were not seen again.

Seven more failed beside builds, at loads of over 100 on 32 cores: four of `membership::`, one each of `changes::` and `worlds::`, and one of the console. The first six waited in vain for everyone to play, and the last was told that the venue was too busy.
In the two whose logs were read, the show had only just opened. Gates' loads were up to 186%, and leaders changed every few seconds, so the doors were rightly shut. These tests need idle cores, and none was changed.
