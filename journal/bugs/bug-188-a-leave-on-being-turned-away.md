# Bug 188: `leave()` rejected if it was called on the news of being turned away

**How it showed.** Found by a check of the clients, and traced by another. A TypeScript subscriber that called `leave()` on `turnedAway` got "The doors are closed" as a rejection, which can end a Node program. No body was left behind.

**Cause.** The client told its subscribers before it had stepped outside, so `leave` waited for the answer to a hello that was no longer out.

**Fix.** It steps outside first.

**Test.** "a leave from within the news of being turned away resolves". It fails without the fix.

**Cost.** None.

**Review.** The script that showed it passes, three times of three. Nothing else was tried.
