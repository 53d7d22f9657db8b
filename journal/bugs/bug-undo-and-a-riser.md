# Undo of the stage left the band in the pit, if one of them was on a riser

**Who found it.** An independent test of the fixes to the console, in Chromium.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A drummer on a riser, who never fell, was to be put back | Anybody up to a body's height over the top was taken to be jumping on it | One whom another block holds up, as high or higher, is not on this one | `one who is on a riser does not stand on the stage` |
| The rest of the band was eased out into the pit | Undo stopped at the first move that was refused | It goes on, and then says that not all are back | `a move that is refused does not keep Undo from putting the others back` |
| With no archive, Remove showed nothing for 15 s | It counted twelve tries, and each took over a second | It says what it waits for, and waits 3 s in all | `Remove says what it waits for, …` |
| A move to where there is no floor blamed a zone on another floor | Only rectangles were compared | Heights are too | `a_move_to_where_there_is_no_floor_does_not_blame_a_zone_on_another` |

**Left.** The page has no terrain, so one on an imported riser is still counted. Their move is refused, which costs only a needless warning. That has [since been fixed](bug-undo-goes-by-floors.md).
