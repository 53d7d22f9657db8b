# Faults where features meet

Idle crowds, a show's rules, entries that overtake, repair and the live change were built side by side, and each was tested alone. Reading them together showed four faults.
Each was then reproduced by a unit test that failed before its fix. None was seen on a running cluster.

| Fault | It took | Fix |
|---|---|---|
| The kept checkpoint could not be rebuilt from the store, so the show could not go on | Every archive's copy lost, while a crowd was idle and rules were loaded. The made-up idle ticks had no member hashes, so the rules took the venue for empty, and the digest differed | They have the checkpoint's |
| A replica could acknowledge entries that a power cut then took | A slot that was written and not synced, a restart, and the cut before the log's next write. A start synced the log's files for this very reason, but not the slots | A start that finds a tail syncs the slots, drops them from the cache, and reads them again |
| A switch could go on without accepted inputs | It drops followed inputs up to where a *running* control replica says that history has got. That entry may be uncommitted, and an election may take it back | The switch is given up unless the halted log has got as far |
| A replica that `change` adds claimed to replace another, and could be left pending | It was modelled on a neighbour that a repair had moved | It inherits neither |

For the third, going by the control log's snapshot alone would also be safe. But every switch would then carry more inputs into its stop, for the sake of a rare election.

## Guesses that were wrong

These were ruled out by reading only.

- A stale slot comes back after a new term or a snapshot. A tail counts only in the log's own term, in which one leader wrote every entry.
- A reward is paid again when a player changes their look. That makes a new body, and profiles are logged only with joins.
- Loading a module is confirmed, and then lost by `upgrade`. The unsealed tick carries it.
- One call of `body` leaves something for the next. All that it may write is cleared.

## Two more

- **Marks' slots had the tail's fault,** and had had it for longer. A start relied on a mark that only the page cache held, and a power cut then took it. They are now synced too.
- **A restart of the schedule was taken for a generation's opening** if it came just after a kept checkpoint. The schedule then restarted again three ticks later, and an intent could end three ticks early. Two older tests caught it. An opening is now known by where history ends.
