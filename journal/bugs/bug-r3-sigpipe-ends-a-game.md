# Bug R3 (also L4 and G1): a gate's death ended games that use the C library

**Who found it.** Three independent tests, apart: of the clients, of the libraries beneath them, and of what users report of such systems.

**How it showed.** A game in C, on a WebSocket, stood still for 150 ms as its gate was killed. SIGPIPE ended its whole process: 12 to 18 games of 20.

**Cause.** rustls writes with `writev`, which cannot ask for no signal. A Rust program ignores SIGPIPE from its start, so no test of ours met it.

**Fix.** The pipe sends with `MSG_NOSIGNAL`. It was the library's only vectored write: plain writes already ask for that, and UDP raises no signal.
To ignore the signal was rejected, as that is the host program's choice.

**Test.** `writing_to_a_broken_connection_raises_no_signal_that_would_end_a_game` blocks the signal, and sees that none is pending.

**Cost.** None.
