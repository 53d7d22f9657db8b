# Bug 116: two control disks that are full to the last byte stop the venue at once, if the third replica leads (open)

**How it showed.** In the audit's story `reserve-control-majority` on 69455a5, another program filled two of the three control disks. The sound replica took the lead. No more ticks became final, and a ban was answered 503 for the
two minutes that it was tried. On 5f14f23 the story passed. Nothing was lost, and no answer was wrong.

**Cause,** by reading. Since [bug 61's second fix](bug-61-a-reserve-in-every-group.md) a follower drops the entries that would take the room that a cut needs. It does not count the room that its log's file has already set aside. A leader drops none.
So in a run in which a full replica happened to take the lead, the show went on for the 35 s that it was watched: a majority could write (C10). With 8 MB left on each disk the story passed, in one run.

**Fix.** None was tried.

**Test.** The story is an expected failure in `audit/quick.txt`. It shows only if the sound replica leads.

**Also.** `full-control-majority` was void on 69455a5, as its replicas stop before a write fails. All its other steps passed. It is unchanged, and needs another way to make a write fail.
