# Bug U11: `up` gave anybody on its computer any ticket

**Who found it.** An independent reading of what the documents admit.

**How it showed.** With no token, `POST /api/admission` gave a performer's ticket, or one for any visitor's number, which takes that body over. Other users of the computer cannot read `keys/`, but could do that.

**Cause.** `up` served the demo's box office as it was.

**Fix.** Under `up` it takes the operator's token, as the console at the same site does. The page first asks with none, so a login service is never sent one. If it gets a 401, it takes the token from its link, or asks for it.

| Rejected | Why |
|---|---|
| Fans' tickets for anybody | They still take bodies over, and fill the venue |
| A flag, off by default | The tutorial would turn it on |
| Looking up the caller's user by its socket | A port that is forwarded by root lets everybody in |

**Tests.** `up_gives_tickets_only_to_whoever_has_the_operators_token`, and `web/venue/test/admission.test.ts`.

**Cost.** Where the output of `up` is no terminal, its link has no token, and the page asks once in each tab. `demo` and `console --box-office` still serve anybody, as they say.
