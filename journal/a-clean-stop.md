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

**What is left.** Machines that are stopped one after another, while a later one's gate still takes inputs, lose the majority with up to 3 s unstored. The last machine says so, and nothing is lost while `parts/` is kept.
Nor can anything be stored once the archives have been stopped first. The expected failure is `the_store_has_all_that_was_confirmed_in_whichever_order_the_parts_are_stopped`.

## Bans, dismissals and keys

| Option | |
|---|---|
| Confirm such a call only once its segment is stored, as for going off air | Each would take 3 s, and none could be confirmed while the store is away |
| End the segment early | Segments' bounds are what lets any archive write any of them |
| **Each archive overwrites one small file with the calls that no segment has yet** | Chosen. It is written when the call's tick is sealed, at most 133 ms after the call, and needs no right to delete |

`restore` reads those files and any surviving control log, and keeps what restricts: bans, removals, dismissals, a steward's new token, closed doors and changes of keys. It also keeps an unban of a ban that it has just kept.
Other unbans and new stewards are only listed, as neither source shows that no later call took them back. A log that may be a trial's is only listed too.

**Cost.** The two standby archives now follow every tick's events, as the one on duty did.
