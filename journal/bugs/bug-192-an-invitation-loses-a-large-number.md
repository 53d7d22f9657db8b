# Bug 192: the page dropped an invitation's friend if their number was 2^53 or more, or 0

**How it showed.** Suspected by a check of the clients, and shown by another in Chromium. With a login service that gives large numbers, whoever opened an invitation landed anywhere and followed nobody. Nothing was said.

**Cause.** The page read the number as a JavaScript number, and dropped one that was not exact, or was 0.

**Fix.** It keeps such a number as text, and the box office takes either.

**Test.** "an invitation keeps its friend's number, whatever its size". It fails without the fix.

**Cost.** An operator's own `/api/admission` may now be sent text in `beside`, where it was sent nothing.

**Review.** The script that showed it now passes in Chromium, for 0, 42, and numbers up to 2^64 - 1. The box office was only read.
