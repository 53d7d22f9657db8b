# Bug SDK-1: words that were accepted were never heard

**Who found it.** Two independent tests, apart: of the SDKs, and of the operator's tools.

**How it showed.** Fans who said five words a second lost up to five each after an outage of 6 s, or after a change that was given up. Each had been `Accepted`.
With no fault, of 40 words that were said in one frame 31 were heard.

**Cause.** The rules hear a body's first word in a tick, and a shard accepts a second. The clients kept words apart by remembering the last one's tick, and forgot that once it was
over 30 ahead. It is after a restart of the schedule, when the clock goes back over ticks for which inputs were accepted, and at the 32nd word of a burst.

**Fix.** Both clients stamp a word for the first tick that has none which is open or was accepted. If that is too far ahead, it is refused as `Early`.

**Rejected.** To have the rules hear every word, which changes what old logs mean.

**After a reload.** That was not enough, as a new session does not know the last one's words. So a shard's leader also refuses a body's second word for a tick, as `Early`. We had first rejected that, wrongly: a log holds
decisions, so old ones keep their meaning, and only words need any state. The leader keeps a set of bodies for each open tick. A new leader reads the open ticks' inputs once to build it, which has not been timed at a full house.
`a_second_word_for_one_tick_is_refused_also_by_the_next_leader` replaces the client's expected failure, which asked a new session to avoid ticks that it cannot know.

**Tests.** `no_word_is_stamped_for_an_accepted_ones_tick_when_the_schedule_has_gone_back` and `no_word_is_stamped_for_an_accepted_ones_tick_when_many_are_said_at_once`, and their like in `web/client/test/intents.test.ts`.

**Cost.** A client keeps up to 512 ticks.
