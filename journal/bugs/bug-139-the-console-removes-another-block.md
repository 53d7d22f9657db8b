# Bug 139: the console removed another block than the one that was picked

**How it showed.** Found by a check of the clients. While a block was picked in the console, somebody removed an earlier one. Remove then took the next block, which now had that number. And a call that had no answer was called "Not done", though it had been.

**Cause.** The page sent only the number, and the venue's version was read when the call came. Every failure had the same words.

**Fix.** The page also sends where the block was when it was picked, and the change is refused if the block of that number is elsewhere. After a 503 or a lost connection the page says "Not confirmed", and to look before trying again.

**Test.** `a_block_that_has_taken_the_number_of_the_one_that_was_picked_is_neither_moved_nor_removed`.

**Cost.** None.

**Review.** Through a real console's API, a review saw a removal refused after the numbers had moved, and a block at odd coordinates removed by what the board said of it. The page was only read, and not run in a browser.
