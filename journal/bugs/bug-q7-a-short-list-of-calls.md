# Bugs Q7 and U25: `replay --calls` exited 0 with a short list

**Found by** the review of bug 210, and shown by an independent test of suspected losses.

**How it showed.** The store lost its last segment, which had a confirmed ban. The list lacked it, with exit 0 and no word.

**Cause.** The last stored segment was taken for the end of history. Each file names the one before it, and none the one after.

**Fix.** Each archive notes the last segment that it has stored, in `last-stored` in its own folder. `--calls` and `--events` exit 1 if a note in DIR's `parts/` is beyond the store's end.
`--calls` always says at which tick its list ends, since the last seconds are in the live log even when nothing is lost. Both also tell of a generation that this program cannot read, which was passed over in silence.

**Rejected.** A file in the store that names its end. A store that is rolled back loses that with the rest, a bucket would get twice the files or need them replaced, and a backup that is copied while the show runs could have it before the segment.

**What is left.** Given only the store, nothing tells a lost end from an earlier stop. The list then says where it ends, and exits 0. A running cluster's archives mend or report that loss.

**Test.** `an_archive_knows_that_a_store_has_lost_its_last_segment`.

**Cost.** One small write for each upload, which is not synced.

## Why a bare store cannot tell

Take a store just before an upload, and the same store after it has lost every file of that upload. No file is ever replaced, so the two have the same names and bytes. The first is whole if its cluster was killed just then, and the second is not.
Any reader says the same of both. A file that announces each upload beforehand only moves the question to that file. To exit 1 for both would fail every sound store whose cluster was killed or still runs.
So the reader says what is true of both, which is the tick at which its list ends.

## What its checkpoints do tell

A review found that this holds only if the checkpoints are lost too. Each is uploaded with a segment that reaches it, even in an idle venue, and an upload has at most one.
So both lists now tell of one checkpoint past the last segment, and exit 1 for two. One alone does not fail, as a sound store has it during an upload, or after a kill in one.
The test is `checkpoints_lie_past_the_end_if_segments_are_lost_but_not_if_ticks_are_idle`. It costs one more listing of the store.

## What its doubles tell

The newest segments now have [doubles](bug-04-restore-past-a-rotten-file.md#doubles), each written after its segment. So one that lies past the end shows a loss, and both lists exit 1.
The test is `so_does_a_reader_who_has_only_the_store`, which was expected to fail, and now asks what the lists ask. `a_restore_goes_past_a_rotten_segment_after_the_last_checkpoint` tries the command.

**Cost.** Eleven more reads. A copy that is made while the show runs may have a double without its segment. Its list is short too, and exits 1.

## What a note in the store tells

The note that was rejected above now exists: see [one checked read](../one-checked-read.md#where-history-ends). It shows the loss of the last segments together with their doubles.

What is left is the case of the proof: a store that has gone back with all its files, the note included. Its expected failure is `a_reader_knows_that_a_store_has_been_rolled_back_with_its_doubles`. `replay --calls` says that its list may be short for that reason.

To have `restore` demand `--accept-loss` for a history that ends long ago, unless a note shows a clean stop, was weighed and dropped. A backup that is made during a stop has that note, however much has been played since, and one that is a minute old looks fresh.
It would also refuse every store of an earlier release, which has no such note. Only something outside the store can tell, and `--old-parts` reads what there is.
