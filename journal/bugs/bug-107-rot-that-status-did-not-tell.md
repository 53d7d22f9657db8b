# Bug 107: `status` said that all was well though history had rotted

**How it showed.** A review changed one byte of an old segment under a running cluster. `status` went on exiting 0, though `replay` stopped there. Nor was the loss of a generation's first checkpoint told of.

**Cause.** The archive on duty only listed the segments.

**Fix.** After each upload it reads up to 16 files again, for at most 100 ms, round and round (`archive::scrub`), and reports rot as it does a hole. `claim`, and the claim that `restore` makes, accept what has rotted by then, by name.

**Tests.** `a_file_that_rots_is_told_of_until_it_is_put_back_or_accepted`, and the story `rot-under-a-live-cluster`.

**Cost.** Up to eight more reads of the store a second. A round takes an hour and a half or more for each day of history, and begins again when another archive takes over. `claim` and `restore --take-over` read the whole store,
after they have let the archives go on. A claim has a new field.

**Review.** A file that could not be read at all, as with a bad sector, was not told of. It also made `claim` and `restore --take-over` fail after they had claimed the store. It now counts as rot if it fails twice while the store answers
(`a_file_that_cannot_be_read_at_all_is_told_of_and_does_not_stop_a_claim`).
On a sound store that e83258b had pruned and opened anew, `status` told of no rot after `upgrade`, nor after either of two more prunes.
