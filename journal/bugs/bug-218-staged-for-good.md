# Bug 218: a kill at the edge of a change left its staged folder for good

**How it showed.** Once in CI. `a_power_cut_leaves_one_generation_running_and_the_old_one_goes_on_without_a_machine_that_hangs` waited in vain for `change/staged` to go. The one machine whose logs were kept ran the old generation again, at tick 210.

**Cause.** The folder is made before the ledger opens a change, and removed after the ledger has closed it. A start looked only at the ledger. So a kill in either gap left the folder until some later change began.
Nothing was lost or answered wrongly, but it held a copy of the disks, and keys.

The gap is a sync and a removal long, and the test aims at it without meaning to. It kills its machines one after the other. The command notices the first death within 200 ms and has the others go back, which they are doing when their turn comes.
That this is what happened in CI is inferred: it is the only state below that leaves the folder, and the ledgers were not kept.

| Killed after | The start used to | It now also |
|---|---|---|
| The folder is made | find no change, and **leave it** | removes it |
| The ledger opens the change; any staging; the halt | give the change up | |
| It is ready, or has voted | stay halted, and ask the voters | |
| The outcome is synced; any rename, key or file | do all of it again | |
| The ledger closes the change; some of the removal | find no change, and **leave the rest** | removes it |
| A draft of the ledger, or a view of a log, is made | **leave it** | removes it |

**Fix.** One rule at each start: what is staged for no open change is discarded. A removal that fails is now a warning; it used to end the supervisor, and so all of its parts.

Removing the folder before the ledger closes would be worse. A start would then put half a folder of keys in place again, and delete the keys that it lacked.

**Wrong guesses.** That the machines waited for each other's votes: at that step none is ready, so each goes back by itself. That the desk's three locks could deadlock: they are always taken in one order.

**Test.** `change::agent::tests` makes a supervisor's writes one by one, and starts it after each of 27. Both tests failed before the fix.

**Left.** A kill while a key or a program is being replaced leaves a `.tmp` file beside it, which only its owner can read.

## Four more races, found by reading

| Race | Now |
|---|---|
| `Halt` or `GetReady` crossed the end of its change, and failed in other words, or with "no such file" | Both say that it has been given up |
| The next command waited 10 s for a killed one's outcome, though that takes syncs | A minute, as for all that holds no tick up |
| `up` lets go of its console's port in a switch. If that was taken meanwhile, the show ended | It takes another, and prints it |
| Two tests failed if a killed part stayed 3 s in a sync, or if a change went back just before its replicas were woken | They wait for the condition. The second no longer counts a line of an earlier try |

## Runs after the fix

The first run of the eight `changes` tests and the one of `repair` passed. The rest were made at a load of 400 to 670 on 20 cores, at which groups kept losing their leaders. They prove little either way, and none was finished on two cores.

| | Passed | Failed before any change, as the crowd could not play | Failed later |
|---|---|---|---|
| The `changes` tests | 32 | 24 | 0 |
| The test of `repair` | 6 | 0 | 1 |
| Switches in which one machine or all were killed, up to 0.5 s into a random step | 51 | 1 | 1 |

In that last failure the new generation had opened on all machines, and its gates were in overload for the whole minute.
In `repair`, the second spare took `control-2` and then not `shard0-2` within a minute. A group without a leader misses nobody, which would explain it, but the test kept no logs. It now prints them.
