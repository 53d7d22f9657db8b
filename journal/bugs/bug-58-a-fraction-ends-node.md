# Bug 58: a number with a fraction ended a Node program

**How it showed.** `exact(client.tick() - 20, body)` threw from the client's own timer, where no caller could catch it. So did a `lasts` with a
fraction, `tick: undefined` and a camera at NaN.

**Cause.** Arguments were kept as they came, and turned into bytes only when a packet was due.

**Fix.** Each call rounds what can be rounded, and refuses the rest with a `RangeError` or `TypeError`. Three relatives went with it. A
constructor that threw left its timer running, which then threw too. A `renew` that threw at once, or gave something other than an admission,
was an unhandled rejection. An unknown stance set every bit of the deeds.

**Tests.** `web/client/test/host.test.ts`.

**Cost.** None.

**Review.** Read only. Nothing was found among the arguments of calls. What is assigned to `admission` is not checked.
