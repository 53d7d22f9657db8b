# A character that came with pasted text was not named

**Who found it.** A run over sample files, written again as people save and paste them.

**How it showed.** With a no-break space after the `=`, `height = 1.5` was refused with "string values must be quoted", and `name = "one-door"` with "missing opening quote". Curly quotes got the first of those.

**Cause.** The parser's complaint was passed on, and it takes any such character for part of a bare word.

**Fix.** If the line of a complaint has a character that is not ASCII outside its strings and comments, or a string that a curly quote was meant to end, the complaint gives its column, its name and the cure.
The cluster file, venues, set lists and scenarios share that. Nothing is replaced, as a curly quote may be meant.

**Test.** `a_character_that_came_with_pasted_text_is_named_in_every_kind_of_file`, which failed without the fix.

**Cost.** None. The same files are taken and refused as before.
