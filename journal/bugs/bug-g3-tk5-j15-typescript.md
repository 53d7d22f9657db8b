# G3, TK5 and J15: old cues told as new, and a friend's wrong number

**Who found them.** Independent tests on real processes, and for J15 a reading of the manual.

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| G3 | After `cuesHad`, a later subscriber was told cues that had long ended | The client kept every cue for its first subscriber, even if it had one | It keeps them only if nobody has listened | "a later subscriber is told no cue that has ended, though the client follows another" |
| TK5 | `following` gave 48213 for the id "48213", and `who` another number | Decimal text was taken for its own number, from before numeric ids were hidden | Text is always looked up | `ids.test.ts` |
| J15 | After a restore, the supplied page told the lost seconds' cues again | Its way back in is a reload, and it did not pass `cuesHad` | It keeps them in `sessionStorage` when it is shown out | `cues-had.test.ts` |

**Cost.** A numeric id takes a look-up, as any other does.

**Left of J15.** A Rust `Client`, C, C# and Godot remember cues only within one run of the program, for its last 256 players. One that is restarted within seconds of a restore was told the lost seconds' cues as new, which was [mended later](bug-a-restarted-program-forgets-its-cues.md).
