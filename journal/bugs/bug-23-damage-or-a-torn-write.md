# Bug 23: damage near the end of a log was taken for a torn write

**How it showed.** After a clean stop, one flipped bit dropped the last write, and damage to the last 2 kB dropped 27. Nothing was said. It makes one old disk, so a loss took two.

**Cause.** A write counted as torn unless another could be seen after it. Nothing outside the damaged bytes said how far the log had reached.

**Fix.** After each sync of the log, its end is noted in a file of 32 bytes, `log/synced`. A log that ends or is damaged before that place is set aside. The note follows the sync, so it never says too much.
It is not synced each time, but the kernel keeps it through a kill, and a part that is asked to leave now waits for its disk to be closed, which syncs it.
Beyond the note, a write that has its end mark and no sector of zeros is damaged and not torn.

**What cannot be told.** The power is cut, the note had not reached the disk, and the end of the log is then lost too. Those are the very bytes that a cut just before that write would have left, so no reader of this
disk can tell. It is an old disk: one is survived, and for two see [bug 22](bug-22-most-disks-are-old.md).

**Tests.** `no_synced_write_is_dropped_unnoticed_after_a_stop_or_a_kill` and `a_flipped_bit_in_the_last_write_is_not_taken_for_a_power_cut`, in `store::log`. The storms of `tests::storage` show that no real tear is called damage.

**Cost.** One small write without a sync for each write to the log. A copy of a folder that is taken while its replica writes may hold a note that is newer than its files, and is then set aside.

**Not taken.** To call all corrupt that is not zeros. Some disks and file systems leave other bytes in a torn write, and one power cut could then set aside every log of a group.

**Review.** Without the note and the search for a hole both tests fail. By reading, no power cut or full disk leaves a note that says too much. A copy that takes a running replica's files in the order of their names will nearly always be set aside, and is then an empty disk.
