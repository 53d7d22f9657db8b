# What a clean stop leaves in the store

**The problem.** The store is the backup, but it is written in whole segments of 2 s, about half a second after each ends. A cluster that was stopped cleanly under load left 8 to 13 accepted inputs and a confirmed ban
only in its logs, and `restore` from a backup of the store exited 0 without them. See [the bug](bugs/bug-a-clean-stop-leaves-ticks-unstored.md).

## Inputs

| Option | |
|---|---|
| An archive writes a short segment when it is asked to leave | A file is never replaced, and every archive must write the same bytes, so the next start could not finish that segment. Inputs are also accepted up to a second ahead of the last seal |
| Each replica hands the end of its log to the store, and `restore` joins them as `upgrade` does | It would work in any order of stopping. But a replica's machine need not reach the store, and one log does not show what was committed, so the end left by a rolling restart could contradict ticks that players saw |
| A leader stops accepting inputs once most replicas are leaving | A leader cannot tell a replica that is leaving from one that is drained or slow: both offer no lag. It would be a change to consensus, and would not stop another group |
| **The supervisor stops gates and directors first, and lets the log run on until the store has caught up** | Chosen. Nothing new is stored, and no part changes |

A supervisor has no token, so it reads `/moves`, which every monitor serves without one. It waits while any machine's gate or director is leaving, and then for the store to pass the present tick by a second, for inputs that are stamped ahead.
The same wait runs in a rolling restart, as no machine can know that the others will stay.

**A wrong guess.** We first asked the control replicas how far history was stored. Their monitors do not know, as they only overhear cluster states that are sent to them. The stop then gave up at once, and the case still showed. It now asks the archives.
We also went by the last seal, and gave up when that stood still for 3 s. On a starved machine the case showed again, with one input. It now goes by the schedule, and gives up early only if parts refuse its connection.

**Cost.** A stop takes about 3 s longer, and 10 s if the store is away.

## In any order

That left machines which are stopped one after another. The second took the log's majority away while the third's gate still took inputs, and up to 3 s of those stayed unstored. Parts that run by themselves did not wait at all.

| Option | |
|---|---|
| The second supervisor stops the other machines' gates | It has no token, and should have none. Those gates would also have to be started again if the stop was a mistake |
| Each supervisor watches the others, and stops its own gates | Every machine would poll every replica all the time, and parts that run by themselves have no supervisor |
| The log holds an entry that closes it | It would have to be opened again by whoever starts next, and is a stored format |
| **A replica that has been asked to end, and finds that some group cannot do without it, tells all replicas so ten times a second** | Chosen. For a second after each such word, a replica's shell drops inputs, joins and calls. To the parts that is a lossy network, so neither they nor consensus change, and nothing needs undoing |

The reason against the third option of the first table was that a leader cannot tell who is leaving. The one who leaves can: it marks itself, and then reads its group's `/moves`. Of two that are stopped together, at least one sees the other.
A replica counts as absent only if its monitor does not answer **and** none of its group has just heard it. Otherwise a starved monitor would cost a rolling restart 3 s of inputs. [At first a connection to its port decided](bugs/bug-a-stop-in-turn-leaves-ticks-unstored.md#one-bad-link-and-a-frozen-machine).

A supervisor gives its replicas and archives notice with SIGURG, which a part that is still starting ignores, and does the waiting as before. It also starts any archive of its own that has died.
A part that gets SIGTERM without notice waits for itself, but only if history cannot be stored without it. So a rolling restart of such parts costs one look.

**A wrong guess.** A supervisor that had just started its dead archives found their ports closed, and gave up at once, as "no archive runs".

Three machines with a gate each were stopped in turn under nine players, in five orders, by either signal, and then restored. These are the accepted inputs that the store lacked:

| | Runs | Inputs lost in each |
|---|---|---|
| Before | 5 | 18 to 27 |
| After, with a copy on each machine | 5 | 0 |
| After, with a shared store | 5 | 0 |

**Cost.** When a stop takes a majority away, inputs are refused from its start, and not 3 s later. The units and manifests give a part 30 s to end, and not 10. A stop now waits 15 s for a store that is away, as a standby archive must take over when the first machine had the one on duty.

**What is left.** If most archives are on machines that are stopped first, the show goes on without them, as it must, and nothing can write to the store. The last supervisor says so, and nothing is lost while `parts/` is kept.
Only a `restore` that reads the logs' ends could mend that. The expected failure is `the_store_has_all_that_was_confirmed_though_the_archives_machines_were_stopped_first`.
A supervisor that is stopped after the majority has gone still warns, as it cannot know that an earlier one has seen to it.

## Bans, dismissals and keys

| Option | |
|---|---|
| Confirm such a call only once its segment is stored, as for going off air | Each would take 3 s, and none could be confirmed while the store is away |
| End the segment early | Segments' bounds are what lets any archive write any of them |
| **Each archive overwrites one small file with the calls that no segment has yet** | Chosen. It is written when the call's tick is sealed, at most 133 ms after the call, and needs no right to delete |

`restore` reads those files and any surviving control log, and keeps what restricts: bans, removals, dismissals, a steward's new token, closed doors and changes of keys. It also keeps an unban of a ban that it has just kept.
Other unbans and new stewards are only listed, as neither source shows that no later call took them back. A log that may be a trial's is only listed too.

**Cost.** The two standby archives now follow every tick's events, as the one on duty did.
