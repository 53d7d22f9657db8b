# A gate kept a later clock, and every input was refused (TC2)

**Found by** an independent test.

**How it showed.** Every machine but the gates' lost power, and booted with a wall clock 5 s behind. Ticks were on time again at once, but every input was refused as `Early` for 32 s.

**Cause.** The timekeepers had set the clock anew, and do not take a gate's time. A gate that is ahead loses one part in ten, and started again only if it was over 6 s ahead. Meanwhile its players stamped by its time.

**Fix.** Any part but a replica now ends, to be started again, once it has been over 100 ms ahead for 2.5 s. It waits that long because a shard that has outlived the timekeepers puts their clock forward within two rounds of questions.

**Cost.** Such a gate's players reconnect, and their inputs may be refused for the 3 s before that.

**Test.** `one_who_is_a_little_ahead_falls_back_and_one_who_is_seconds_ahead_is_soon_stranded`.
