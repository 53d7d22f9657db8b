# Bug 243: a console gave the feed's 410 as plain text

**Who found it.** An independent test of the connectors.

**How it showed.** The body was right, but its type was `text/plain`, where a director and `openapi.yaml` have JSON. A generated client would not read `next`.

**Cause.** The console passed every refusal on as words, and this is the only one that is not.

**Fix.** It passes that one on as JSON.

**Test.** `the_feeds_gap_is_passed_on_as_json`.

**Cost.** None.
