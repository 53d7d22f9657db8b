# TC5: a folder that had lost its stamp was taken for one of the first format

**Found by** an independent test.

**How it showed.** A replica or an archive that had lost only its file `world` exited 2 at each start, and advised stopping the whole cluster for an `upgrade`, which refused too.

**Cause.** The first format had no stamp, and any `owner` or checkpoint without one was taken as proof of it. Every format has those files.

**Fix.** A log that has a file `synced`, or a checkpoint with the later mark, is not of the first format. A lost stamp is then written again, as a damaged one is.

**Test.** `a_folder_that_has_lost_its_stamp_is_not_taken_for_one_of_the_first_format`.

**Cost.** None.
