# Bug 52: the remedies for a theft left the thief in

**How it showed.** After the remedy for a director's key, the pass, the thief's steward and their ticket key all still worked. A thousand notes hid the key from `operate calls`, and nothing else listed keys.

**Cause.** The remedies changed files, but not what calls had put into the log.

**Fix.** `operate revoke` dismisses every steward and accepts only `keys/tickets.pub`, so it needs no record of what the thief did. The remedies in SECURITY.md now end with it, and that for a director's key includes a new
operator's token. `operate ticket-keys` lists the keys. `operate calls` shows the last 5,120 calls, and says when `replay --calls` may have older ones.

**Tests.** `revoke_takes_back_the_stewards_and_ticket_keys_that_a_thief_has_left`, and the audit's `theft-of-the-token` and `theft-of-a-steward-token`.

**Cost.** A new command, call and parameter. After a theft every steward must be appointed again.

**Review.** Read only. Nothing was found.
