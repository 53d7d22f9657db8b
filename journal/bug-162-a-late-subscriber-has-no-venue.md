# Bug 162: a TypeScript program that subscribed late never got the venue

**How it showed.** A program that awaited something else between `join` and `subscribe` missed the `venue` update, which comes once. Found by a tester of the clients.

**Cause.** The client did not keep it.

**Fix.** Each new subscriber is told the latest.

**Test.** `a program that subscribes late is still told the venue, once`.

**Cost.** The client keeps the venue in memory.
