# A quick run of cues made the page strobe

**Who found it.** An independent record of clients, checked against promise L14.

**How it showed.** White and black `lights` in turn, three ticks apart, made the whole picture flash five times a second, also with reduced motion. A run of `song` cues made the lamps pulse and leap with each one.

**Cause.** Only a song's tempo was bounded. Nothing bounded how often cues changed the light, or began the beat anew.

**Fix.** Colours, drive, the beat and the games' lights pass through one `Limiter`. It has three turns, each free again after a second. A beat's flash, a change of levels or a leap of the beat takes one, and those that come together share it.
With reduced motion the lights ignore the song, and a level takes six seconds from dark to full.

Two sources belong to bodies, and cannot be held back. A badge now changes a wristband's hue and not its luminance, and the crowd takes seconds to raise its arms for a song. Dancing keeps the song's own beat.

In Chromium, with 300 bots, pictures were drawn for 60 ticks of those `lights`, one for each tick. These are the rises of their mean luminance by over 0.05:

| | Before | After |
|---|---|---|
| Usual | 9 | 2 |
| Reduced motion | 9 | 0 |

**What failed.** A beat that had been held could at first catch up without a turn, which made four leaps in a second. Measuring in real time failed too: without a graphics card there were four pictures a second.
A fixed third of a second between changes was rejected, as a chorus's lights would wait whenever their tick came just after a beat.

**Test.** `web/venue/test/flashes.test.ts`. Its ten runs of cues failed without the fix. The wristbands' shader and the crowd's arms have no test.

**Cost.** In a run of cues the lights are up to 1.24 s late. In a fast song a beat's flash may be left out. Without the board of the demo's games, as in the broadcast, a badge is only as bright as any wristband, and all glow dimly in a blackout.
Words on the screen, and what players themselves do, are not held back.
