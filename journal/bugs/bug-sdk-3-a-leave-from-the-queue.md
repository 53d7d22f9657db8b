# Bug SDK-3, the clients' half: a player who had left the queue was given a body

**Who found it.** An independent test of the SDKs.

**How it showed.** A player near the head of the queue left, and room came at about that moment. They joined with no client, and kept the next player out for 108 s.

**Cause.** A leave from the queue only hung up. The venue may be making the body just then, however soon it hears of that. And TypeScript's leave, if it came before the first word of a place, waited out the whole queue.

**Fix.** The client hangs up, waits 1.5 s until the venue can no longer act on its last hello, and resumes its session. If there is a body it leaves with it, and otherwise the session is unknown.
No message is new. A player far back, who is not connected, has nothing to ask. After 10 s with no answer the client gives up. Rust has `Waiting::leave` for it, which C calls.

**Rejected.** To stay connected and only stop saying hello: they would be let in whenever room came in the next second, and not only in a true race.

**Tests.** `one_who_leaves_the_queue_takes_out_a_body_that_was_made_just_then`, and its like in `web/client/test/queue.test.ts`.

**Cost.** Such a leave takes about two seconds and one handshake.
