# One scheduler for the tests

## The problem

`.ci/run` took 2,066 s on 32 cores, and failed by chance on a busy computer. It ran the lints, a build and five stages in series. Four clusters ran at once
however many cores there were, and shared them with browsers. A test that could not run passed, and its `SKIPPED` was hidden. The aim was 15 minutes, with nothing eased.

## Where the time goes

These are from a cold run in a fresh clone on 16 of 32 virtual cores, while builds filled the other 16. That makes every figure worse than on a quiet computer.

| Work | Processor time | Wall time |
|---|---|---|
| The tests' build | 4,750 s | 955 s |
| The release | 2,940 s | 918 s, beside it |
| Lints, and the pinned digests of a release | 1,700 s | 707 s, beside it |
| Everything in real time | 0.1 to 4 cores for each job | 1,020 s, after the builds |
| The simulator, but for its last and longest tests | Over 7,500 s | Throughout |
| Its thousand seeds | About 4,100 s, by 16 of them | Throughout |

The simulator's 786 s had no one cause. A seed takes about 2.7 s, and one with a siege 25 s, and its 217 tests play thousands of shows. Its profile is flat: `memmove` has 4%, the allocator 8%, and
the event queue 5%. So the run is bound by processor time, and the scheduler's job is to leave no core idle.

## Options

| Option | Verdict |
|---|---|
| Cores of its own for every job, the simulator's too | Not built. A cluster needs four cores in bursts and uses about one, so most of the computer would idle |
| **Cores of its own for each real-time job, and all that only computes at idle priority on every core** | Chosen. In the run above no test failed for want of time. Its two failures were a bug and an outdated test |
| Real-time tests beside the builds | No. With compilers on its cores and disk, the audit's show, a call, a browser's change of role and two packages' tests each failed |
| Temporary folders in memory | No. Syncs would cost nothing, which is an easier test |
| Four cores for every cluster, and eight for every browser | By their lengths that reserves about 19,000 core-seconds. A job now gets four times what it last used, within limits |
| A build of its own for the simulator, at level 3 with thin LTO and no debug assertions | 16 seeds took 57 s of processor time, against 66, in one noisy run each. The build took 1,280 s, which is most of the gain, and the libraries' assertions would be lost |
| One build for everything | No. The audit and the packages must test what is released, and the other tests need overflow checks |
| No incremental state or debug information in CI | Chosen. Its gain was not measured by itself |

The scheduler keeps its jobs in one session, because the kernel shares time equally between sessions whatever their priorities. Chromium starts a session of its own, and draws
with 16 threads however few cores it has. So a browser's job gets at least six.

## Tests that had become easier

| Test | Now |
|---|---|
| The stories of `changes`, tried again on any of six messages | Each change is tried once. A thread that sleeps and syncs measures stalls. Only after one of over a second may a change go back: the story then checks that nothing was changed or lost, and is counted as skipped. With every process stopped for 3 s a story was skipped. With only the cluster and the command stopped, it failed. One expected failure still sits out a measured stall, as it cannot be skipped |
| Two tests of handoffs, pinned to `bodies_per_node = 1500` | Each also runs at the default. A venue that is short of cores has one lot there, and no handoff comes. The test then still checks every answer, and is counted as skipped |
| `a_thick_crowd_whose_islands_flicker…` | It is at the default again, and is an expected failure |
| The rehearsals of `audit/quick.txt`, which could not fail | They must give no wrong answer, and the acknowledgements' miss must show. Bug 112's is back, and showed on eight cores: 146 ms |

Deriving the 2 s of silence from `--longest-stop-s` would also have ended the retries. It was rejected, as it changes the product to suit its tests.

## Failures by chance, and their causes

| Failure | Cause | Fix |
|---|---|---|
| The audit's history ended before the last input | It stopped the cluster after a fixed wait, before a slow disk had the last segment | It waits for the archive |
| The packages' clients were told that the venue was busy | A compiler shared the demo's cores while 400 bots came in | The build ends first, and the tests wait until the doors have stayed open. The console's tests wait so too |
| Not everyone had played on as a show opened | A starved venue rightly lets a crowd in slowly, and one wait covered them all | Each player is waited for, and knocks again if no gate answers |
| A page never became a spectator, once, beside builds | Not traced | None. A failed test now prints what its pages showed |

## What is not known

On 32 quiet cores, in a fresh clone, fe45abd1 took 1,146 s: 3,107 tests passed, and 28 were skipped, none of them for a stall. **That misses the aim of 900 s.** The builds ended after 353 s, the tests in real time
after 918 s, and the simulator, which took 13,600 s of processor time, after 1,136 s. Ten rounds of the tests in real time, and a run on two cores, have not been made.

Two readers who had not written it found the stalls' rule too wide at first: it excused a change that went back for any reason. It now needs a measured stall and one of the six messages.
A story that is skipped so does not run to its end, where the old one tried again.

The next gains are in the builds, which take about a third of all
processor time and hold up every real-time test, and in the simulator.
