# Bug 13: a stop was lost, and the body ran on

**How it showed.** In both clients, a stop had no effect if it was made while a refused ticket was being renewed, with 1,024 inputs
unanswered, or late after a takeover. And a key that was let go and pressed again during an outage did nothing after it.

**Cause.** The client knew only its last *input*. A call that could make none was forgotten, and the older input was made again. A new
session took the body to be at rest. And a stop wiped out the silence that would have shown a lapse.

**Fix.** `Inputs` keeps the player's latest intent apart from the last input, and `act_again` makes it as soon as it can. `Holding` begins
as unknown. Silence counts for as long as an active intent is believed to hold, or an active input may yet be accepted. A pong from a gate
that has not seated the player no longer ends a silence, which is the clients' half of bug 12.

**Tests.** `session::tests::intents` in `crates/client`, and `web/client/test/intents.test.ts`.

**Cost.** Now and then one more input, of an intent that already held. A call that fails for one of those reasons now has a later effect,
without its jump, shove or emote.

**Review.** Read in both clients, with answers that are refused, overtaken or late, a leave and a renewal. A second review followed a stop that is stamped before an earlier walk, as after a takeover or a
wrong clock (the higher number holds), and the page's first input after a reload. No stop is lost. But a client learns of a lapse only from silence, which led to a gap in [bug 12](bug-12-heard-without-a-seat.md).
