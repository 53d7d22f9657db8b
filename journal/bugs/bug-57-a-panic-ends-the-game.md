# Bug 57: a panic in the network thread ended the game

**How it showed.** A C or Unity game died with SIGABRT when a welcome and a close came in one packet, as when a player starts twice.

**Cause.** The driver took the news of the welcome after the whole packet had been read, and expected a body that the close had taken. That
panic poisoned the session's lock, and `Client::drop` then panicked while unwinding. Any panic in that thread would have done the same.

**Fix.** The driver no longer expects the body. It catches its own panics, and ends the session as `Error::Panicked`: every open call gets that, and
`leave` no longer takes it for a success. A poisoned lock is still taken.

**Tests.** `client::tests::endings` in `crates/client`.

**Cost.** `Error` has one more variant.

**Review.** Read only. Nothing was found.
