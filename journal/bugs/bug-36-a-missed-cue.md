# Bug 36: a joiner missed the cue that holds, and C# cut a cue short

**How it showed.** One TypeScript program in sixty that subscribed after `await Client.join` was never told the song. In C#, a cue with a NUL
in it was given up to the NUL, and reported as given.

**Cause.** The rest of the packet that let the player in was published before `join` resolved. C# passed its text on as a C string, unchecked.

**Fix.** The TypeScript client tells no cue until the program first subscribes, or asks for the next cue. It then tells those that hold or are still to
come, as a gate tells a latecomer. So a program that loads its assets in between misses none either. Rust and C queue their cues, and never had
the bug. C# refuses any text that has a NUL, as `BadArgument`.

**Tests.** `one who subscribes...` in `web/client/test/cues.test.ts`, and `unity/Tests~/Play.cs`.

**Cost.** None.

**Review.** Read only. Nothing was found. Only those who subscribe first are told the cues that already hold; a later one must ask `holding`.
