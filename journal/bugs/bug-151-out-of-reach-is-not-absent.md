# Bug 151: what could not be read just then was taken for absent

**How it showed.** A check of the operators' commands read the first of these. A search for its like found the rest.

| If this failed | Then |
|---|---|
| Reading the last segment, when `restore` had stepped to its checkpoint | The opening named no file, and `replay` called the history forked for good |
| `stat` of a file in a folder's store | `object_store` left it out of the listing. `restore` called the history whole without its last files, and `replay` passed |
| `stat` of the store's folder | An archive said that it held no world, so a new one could open |
| `stat` of `keys/tickets.pub` | `restore` kept history's keys, though the file might have a newer one |
| Reading the generation before a young one | `restore` dropped its answers to resent inputs |
| Listing `parts/` | `upgrade` said "up to date" |
| `stat` of an outbox; reading a checkpoint to prune at, or the last segment's build | The outbox or the checkpoint was passed over; the build was "unknown" |

**Cause.** `exists`, `is_dir`, `ok` and `unwrap_or_default` make one of "no" and "cannot tell".

**Fix.** Only a file that is missing or damaged counts as lost. Any other failure ends the command, which can be run again. A folder is listed by our own code, which names every file that is there.

**Tests.** `what_is_out_of_reach_is_not_taken_for_absent`, `a_passing_failure_of_the_store_leaves_no_opening_that_names_the_wrong_file`. The table's last row has none.

**Cost.** These commands refuse where they went on. A file without a date counts as new, so `prune` keeps it and all after it until it is deleted by hand.

**Left as it is.** `upgrade` passes over an archive's checkpoint that it cannot read, as it does over a lost archive's folder. The log says what the checkpoint that it uses must be.

**Review.** A review saw `restore` refuse when the reading of an early or of the last segment failed with `ESTALE` or `ETIMEDOUT`. The other rows were only read.
