# Bug 201: the console's search stopped at 50 players, and did not say so

**How it showed.** Found by a developer. A steward who searched for a common name saw 50 players, and could take them for all. `operate` has said since [bug 181](bug-181-four-small-answers.md) that there may be more.

**Cause.** The API answers with at most 50, and the console showed whatever came.

**Fix.** With 50 it says, above the list, "There may be more. Give more of the name."

**Test.** "a search that may have been cut short says so", in `web/test/console.test.ts`. It fails without the fix.

**Cost.** None.

**Review.** The change and its test were only read. The limit is the API's, and `operate` has the same rule. No test was eased.
