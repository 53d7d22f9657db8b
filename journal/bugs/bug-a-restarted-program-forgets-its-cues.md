# A program that restarted just after a restore was told the lost seconds' cues again

**Who found it.** A reading of the manual, as [J15](bug-g3-tk5-j15-typescript.md). Its fix reached only the TypeScript client.

**Cause.** The Rust `Client`, and so C, C# and Godot, kept each player's record of cues in memory, with no way to get it out or put it back.

**Fix.** The program's `Cloakroom` can be saved as bytes and recalled, in each of those languages. It is keyed by world and player, so a game needs no client at hand to do so, and cannot give one player another's record. A restarted program has lost its scene, so cues that still hold come as new, and only moments as moved.

**A program must keep the bytes itself,** as a page must. One that keeps nothing is still told again:

| With no help from the program | Why not |
|---|---|
| The venue marks the repeated cues | How far the lost ticks went is lost with them, and so is who was connected then. It would hide moments that a player never had |
| The client guesses | A restarted program is sent the same bytes as one that was away for the lost seconds, which must be told |
| The library writes a file | It lives in someone else's process, on platforms that have no place where it may write unasked |

**Tests.** `a_program_that_saves_its_cues_and_is_restarted_after_a_restore_is_told_no_moment_twice` was expected to fail, and gave the second run nothing. It now gives it what the first saved. Also `saved_cues_that_are_cut_short_or_stale_change_nothing`, and in the C library `saved_cues_are_copied_only_where_they_fit_and_are_taken_back`.

**Cost.** Two more functions in each library. Nothing, for a program that does not call them.
