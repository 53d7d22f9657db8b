# TO8: `restore` counted the copy that a moved archive had left behind

**Found by** an independent test.

**How it showed.** Two archives had been moved to other machines, and the third was behind. `restore` was given the `history` of the first three machines. It said that it had read all three copies, and exited 0 without a ban that both live copies had.

**Cause.** A copy stood for the archive that its last note named, however long ago that had left.

**Fix.** A copy stands for none if a later note of any other puts its archive elsewhere. `restore` then refuses, and names that host.

**Test.** `a_copy_that_its_archive_has_left_on_another_machine_does_not_stand_for_that_archives`.

**Cost.** None.
