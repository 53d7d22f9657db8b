# An empty `operator.token` made anybody the operator

**Who found it.** A trial of keys and files as people leave them.

**How it showed.** With an empty `keys/operator.token`, as a script with an unset variable leaves it, `up` started, and gave a ticket to a request with no token. The console compares in the same way.
`init` made `operator.pub` from the empty text, so the key that signs drains and changes was one that anybody can work out.

**Cause.** The file's text was taken as it was, and a request with no token counts as having the empty one.

**Fix.** The one function that reads the token refuses a blank file, and says how to make a new one. A cluster whose `operator.pub` was made so needs [the remedy for a stolen token](../../SECURITY.md#after-a-theft).

**Not chosen.** A least length. It would lock out operators who chose a short token on purpose.

**Test.** `an_empty_file_is_no_operators_token`.
