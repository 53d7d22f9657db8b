# Bug 116: two control disks that were full to the last byte stopped the venue at once, if the third replica led

**How it showed.** In the audit's story `reserve-control-majority` on 69455a5, another program filled two of the three control disks. The sound replica took the lead. No more ticks became final, and a ban was answered 503 for the
two minutes that it was tried. On 5f14f23 the story passed. Nothing was lost, and no answer was wrong. `full-control-majority` was void, as its replicas stopped before a write failed.

**Cause.** Since [bug 61's second fix](bug-61-a-reserve-in-every-group.md) a follower drops the entries that would take the room that a cut needs. It did not count the room that its log's file had already taken in advance.

**Fix.** It counts that too (`EngineFiles::spare_bytes`). The cut goes into the same file.

**Test.** The story `reserve-control-followers`, in which the sound replica leads from the start. On 69455a5 its ban is answered 503 for as long as it is tried. The two stories above pass again, unchanged. They need `status` to exit 0, so `./test` plays none of them.

**Second fix.** A file has at most 2 MB to spare, and on a disk of over 256 MB more than that was kept for the cut, so there the first fix did nothing. Now entries may always go into the file while it keeps room for two snapshots and 256 KB.
The test is `a_brimful_disk_of_any_size_takes_entries_into_its_file_while_that_has_room_for_a_cut`. It checks the sum, and no large disk has been filled.

**Cost.** None.

**Review** of the second fix. `reserve-control-followers` and `reserve-control-majority` passed once each with disks of 600 MB in place of 96, filled to the last byte. They were not run so without the fix. No test was eased.
