# Bugs G7 and G8: TypeScript lost cues to a clock that had run on

**Who found them.** An independent test of the clients.

**How they showed.** A game that first subscribed during an outage was never told two confirmed cues. And after a wait `holding("song")` had forgotten the song, if the client's 64th cue came during it.

**Cause.** Both went by the clock's tick. While the venue waits that runs on, and it goes back when the schedule restarts.

**Fix.** Nothing is forgotten or left out by the clock, but by `passedTick`: the last final tick that a frame has shown. A spectator with nobody near is sent no final scenes, so a provisional
one counts too, less the 18 ticks that prediction may run ahead. The 3D page keeps a programme of its own, and had the same fault. The Rust client already went by scenes.

Two relatives are mended with it. Only the first subscriber was told the cues that hold, and now each is. `next("venue")` waited for a change if the venue had already come, and now gives it, once.

**Tests.** In `web/client/test`: "each who subscribes while the venue waits is told the cues that only the clock has passed", "nor does the clock make a client forget the song that holds", and "a venue that has come is still the next, once".

**Cost.** A late subscriber may be told a cue that ended within the last second.
