# Bug 87: a far browser was not back within 2 s of its line

**How it showed.** From 300 ms away, after an outage of up to 10 s, a browser took up to 3.1 s to be back, and 4.5 s by WebSocket.

**Cause.** The client hung up connections that would have lived. A browser's handshake and hello alone take three or four round trips.

**Fix,** in both clients. While no gate at all has been heard, a player whose round trip is over 300 ms keeps the open connection for 10 s, and goes on greeting on it. The
standby tries other gates meanwhile, and the player changes to it as soon as it opens. The slowest return is now 0.94 s. A WebTransport connection now ends
after 12 s of silence, not 8, so that it outlasts such an outage.

**Test.** `a_browser_that_is_300_ms_away...` in `session::tests::homes` of `crates/client`. It is the Rust session with a browser's handshakes: no real browser was
timed, and the model lacks TCP's own wait before it sends again.

**Cost.** A far player whose gate and partner have both died dials one gate at a time, not two. A gate keeps a dead connection 4 s longer.

**Still open.** After an outage of over 10 s such a browser takes up to 5.2 s, and 7.5 s by WebSocket, against 5. At e83258b it was 5.4 and 6.9. Dialling the standby afresh all
through a long outage gave 5.0 and 7.3 s, and would have a whole house dial every two seconds, so it was not kept. `and_within_5_s_after_an_outage_of_over_10_s` is expected to fail.

**Review.** Read only. Nothing was found.
