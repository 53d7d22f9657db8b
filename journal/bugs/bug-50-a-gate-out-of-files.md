# Bug 50: a gate that had run out of files took no WebSocket again

**How it showed.** One stranger made each thread hold 3,300 files. Once the limit had been reached a thread took no more WebSockets, even after the flood, and `status` said that all was well.

**Cause.** After a failed `accept` the thread waited for the next knock. The kernel's queue filled, so none came. The inner network's listener had the same flaw.

**Fix.** Both try again after 10 ms. Strangers' places are sized from the limit on files, so that all threads' strangers together hold at most half of them.

**Test.** `a_gate_takes_websockets_again_once_it_has_files_and_strangers_cannot_use_them_up`.

**Cost.** Fewer WebSocket handshakes may wait where files are few: with 65,536 files and 32 threads, 512 wait and 512 are under way on each thread.

**Review.** Read only. Nothing was found.
