# Bug 162: a TypeScript program that subscribed late never got the venue

**How it showed.** A program that awaited something else between `join` and `subscribe` missed the `venue` update, which comes once. Found by a check of the clients.

**Cause.** The client did not keep it.

**Fix.** Each new subscriber is told the latest.

**Test.** `a program that subscribes late is still told the venue, once`.

**Cost.** The client keeps the venue in memory.

**Review.** On real processes, eleven programs that subscribed after the venue had come were each told it once. By reading, `next("venue")` still waits for a new one.
