# Bug clients-2: a C game could not leave the queue

**Who found it.** An independent test of the clients.

**How it showed.** A game called `quayside_view` in every frame while it waited, as the header allows. After 4,096 frames that was refused, and `quayside_leave` gave `BUSY` for good.

**Cause.** The worker read no command until the player was in, so their queue filled.

**Fix.** It reads them while it waits, and keeps the latest of each kind. Views and lists of friends replace each other anyway, and no request is taken before the join.
A slot for each beside the queue was rejected: the game's thread would need a lock, and it must wait for nothing.

**Test.** `a_game_that_gives_its_wishes_in_every_frame_while_it_waits_to_get_in_can_still_leave`, in `crates/c`.
`no_call_waits_for_a_stuck_thread` in `boundary.c` asserted the bug: that the queue fills and a leave is refused. It now asserts that 10,000 views and a leave are all taken while the name server hangs.

**Cost.** None.
