# N9: one archive's old file switched the broadcast off

**Found by** an independent test.

**How it showed.** One archive of three ran for 30 s without `broadcast`. That left a hole of 39 s, which was never published.

**Cause.** Most archives were needed to switch it on, but one to switch it off, and a time off air is never published.

**Fix.** It takes most of them either way. Entries of earlier formats keep their old effect.

**Test.** `most_archives_switch_it_on_or_off_and_one_old_file_does_neither`.

**Cost.** When `change` switches it off, clips go on until the second archive has restarted. `operator.off-air` still acts at once.
