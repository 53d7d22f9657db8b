# Bug 87: a far browser was not back within 2 s of its line (partly open)

**How it showed.** From 300 ms away, after an outage of up to 10 s, a browser took up to 3.1 s to be back, and 4.5 s by WebSocket.

**Cause.** The client hung up connections that would have lived. A browser's handshake and hello alone take three or four round trips.

**Fix,** in both clients. While no gate at all has been heard, a player whose round trip is over 300 ms keeps the open connection for 10 s, and goes on greeting on it. The
standby tries other gates meanwhile, and the player changes to it as soon as it opens. The slowest return is now 0.94 s. A WebTransport connection now ends
after 12 s of silence, not 8, so that it outlasts such an outage.

**Test.** `a_browser_that_is_300_ms_away...` in `session::tests::homes` of `crates/client`. It is the Rust session with a browser's handshakes: no real browser was
timed, and the model lacks TCP's own wait before it sends again.

**Cost.** A far player whose gate and partner have both died dials one gate at a time, not two. A gate keeps a dead connection 4 s longer.

**After a longer outage** it took up to 5.2 s, and 7.5 s by WebSocket, against 5. A session that had tried several gates gave each 8 s, but a handshake sends its first packet for the last useful time after 2.1 s (QUIC) or 3 s (TCP).
Now a player whose round trip is over 200 ms, and who hears no gate, gives each about 5 s. The slowest return is 4.7 s: `a_browser_that_is_300_ms_away_is_back_within_5_s_after_an_outage_of_over_10_s`. Such a player dials about half as often again while the venue is down, and keeps their place in a gate's queue of handshakes only on the standby.
Dialling the standby afresh all through the outage gave 5.0 and 7.3 s, and was not kept.

**Still open.** A browser that has WebTransport [knocks before it redials](../players-at-home.md), as Chromium would otherwise make it wait for up to a minute. That takes three more round trips, which the Rust model lacks. In the TypeScript client's model it is back from 300 ms
in 3.6 to 5.5 s, and in up to 6.6 s if it must then use a WebSocket. Those seven round trips alone take 4.2 s, so a knock would have to leave every 0.7 s, and a browser allows twelve to a gate. Dialling WebSockets with no knock is throttled too, by up to 5 s. `homes.test.ts` has the expected failure.

**Also open: short outages over TCP.** In [the audit](../runs/audit.md#the-runs-on-1d85fcd4), four players on WebSockets, 137 to 255 ms away, were back 2.2 to 2.8 s after outages of 4 and 9 s. The cause is TCP's own wait, which the model above lacks.
With that wait in the TypeScript client's model, a player 255 ms away is back 2.24 s after an outage of 9 s, with the client of f0d449a0 too. That is an expected failure in `homes.test.ts`. No way of dialling can mend that case. A new WebSocket and its first reply take four round trips, which is 2.04 s, and TCP alone decides when the kept connection sends again.

**Review.** Read only. Nothing was found.
The later fix was also only read, in both clients.

**Also tried: spacing the knocks better.** TCP tries again after whole seconds, so the retries of knocks that are 5 s apart fall together, and leave gaps of 2 s. By arithmetic, 4.3 s apart leaves 1.3 s, which is just enough for WebTransport. But two gates' 24 knocks are then used up before a body's 90 s are.
With that limit in the model, 61 outages of 11 to 90 s gave 3 returns of over 5 s, the worst 6.2 s. At 4.4 s apart there were 5, and as it is 2, the worst 5.5 s. It was not kept. For a WebSocket, gaps of 0.7 s took 44 knocks when each was put off for as long as it could be.
