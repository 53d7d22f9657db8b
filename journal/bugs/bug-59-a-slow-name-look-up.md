# Bug 59: a slow name look-up froze the Rust and C clients

**How it showed.** With gates that have host names, and a name server that took 5 s, a client sent nothing for 5 s each time that it was named a partner.

**Cause.** The partner's name was looked up on the network thread, under the session's lock.

**Fix.** `client::names` looks names up on threads of their own, at most four at once, and keeps what it has found. The call waits for its name, and nothing else does.
A name that is known, as those of the listed gates are, is dialled at once, and looked up again for the next time. So a look-up that takes longer than the
session waits for a partner still serves the next try. `Client::join` no longer blocks its executor either. TypeScript leaves names to its platform.

**Test.** `dialler::tests::a_partner_whose_name_is_slow...` in `crates/client`.

**Cost.** A partner that has moved to another address is first dialled at its old one.

**Review.** Read only. Nothing was found.
