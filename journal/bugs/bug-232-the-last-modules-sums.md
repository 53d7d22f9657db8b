# Bug 232: a new module of rules took the last one's sums for its own

**Who found it.** An independent check of clients' records.

**How it showed.** A module that adds 1 for each body was swapped for `applause.ts`, with ten fans who said nothing. The meter read 30, although that module clears its board when it begins.

**Cause.** Bodies go by a board that is three ticks old, and so by the old module for three ticks after a swap. The new `show` was given their sums, but was told only in the first of those calls that it had just begun.

| Option | Why not |
|---|---|
| Give the new `show` no sums until then | A swap for a mended copy of the same game loses three ticks of votes |
| Let the old `show` run until the bodies change over | The new bodies then read the old module's board for three ticks |
| **`isFirst` holds up to the first call with the module's own sums** | Chosen. A module that clears its board starts clean, and one that does not loses nothing |

**Test.** `a_module_that_clears_its_board_when_it_begins_keeps_nothing_of_the_last_ones_sums`.

**Cost.** After a swap `isFirst` holds in four calls, and cues wait for three ticks more. A first module is as it was.
The simulator's oracle took that wait for a lost cue. It now allows those three ticks, and the cue is still owed after them.
