# Bug 187: spectators of an empty venue changed gate every 0.6 s

**How it showed.** Found by a check of the fix for 179. With no body in the venue, each spectator made 100 handshakes a minute, until one joined. e83258b does so too. While the whole venue waited, spectators and idle players changed gate at the same pace, and never backed off.

**Cause.** No lot of an empty venue sends a scene, so a spectator was sent no frame, and took the gate for dead. Each new gate then sent its last view once, however old, and the client took that for service.

**Fix.** Each final tick with nobody in it brings spectators a frame with nobody in it. In both clients, only a frame that begins with a later tick than any before it ends the backing off.

**Test.** `a_spectator_of_an_empty_venue_is_sent_frames_for_as_long_as_ticks_become_final`, and `a_frame_with_no_new_tick_does_not_end_the_backing_off`. They were not run without the fix. TypeScript's half has no test of its own.

**Cost.** After a wait of some seconds, an idle player whose gate is dead too takes up to 2.4 s to leave it, as one with an unanswered input always did.

**Review.** The script that showed it passes: 30 frames a second and no change of gate, before the first body and after the last. In a wait of 15 s TypeScript clients changed gate 8 or 9 times, against 16 to 23.
The Rust client's backing off was only read, and the tests were not run.
