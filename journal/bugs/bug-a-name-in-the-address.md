# An unseen character in `?name=` kept the visitor out

**Who found it.** A review of the page.

**How it showed.** In Chromium, `?name=Ann%0A` got no ticket, for a control character that the visitor cannot see. A name of spaces counted as a name, so the page did not ask for one.

**Cause.** The forms trimmed what was typed, and the address was taken as it came.

**Fix.** Both go through one function, which drops control characters and marks of direction, trims, and takes a name that would not show for none. Joiners stay, as emoji and Persian need them.
A tag's name, look and distance are each isolated, so that a name which runs from right to left cannot reorder them. A name that is too long is still refused in words.

**Test.** "a name or a look of … in the address" in `web/venue/test/visit.test.ts`. Five of its cases failed without the fix. The order within a tag has no test.

**Cost.** None.
