# Bug 73: new hellos renew allowances, and old ticks triple a gate's searches (partly open)

**How it showed.** By saying hello again a performer gave 200 cues in 2 s, against 16, and a player had 200 questions about names answered, against 22. And 100 players who asked for every old tick added 12,200 searches to 6,000 frames.

**Cause.** Three token buckets were kept with the seat, and not in the meter that follows the player. `Missed` had a budget for each player, and none for the thread.

**Fix.** The buckets are in `PlayerMeter`. A thread searches for one old tick in five frames, or 20 in a tick if that is more, and those who have had fewest go first (`egress::resends`).

After an outage of seconds every honest player lacks more than that share would bring before the gate forgets them, and the gate cannot tell them from the greedy.
So a thread whose rounds take under a third of a tick also sends each player one tick a frame that is over 100 ticks old. Those who ask only for such ticks can still double that thread's searches, until its rounds take a third of a tick or their 128 are spent.

**Still open.** That is more than the quarter that we want: 6,508 searches beside 6,000 frames. `players_who_ask_for_every_old_tick_add_at_most_a_quarter_to_a_threads_searches` is expected to fail.
No rule can keep both that and every tick for those who have all lost four seconds, who need 12,800 searches beside 15,000 frames: the greedy can send just the same bytes at the same times. We weighed keeping each player's scenes, so that
a resend needs no search, but after an outage they have changed gate. Catching those who lack a tick that they had said they have would only pass the test. Keeping ticks until the share has brought them takes 21 s, and over three times the memory.

**Tests.** `gate::tests::allowances`.

**Cost.** When all of a thread's players lack many ticks at once, each gets about six a second: on a busy thread throughout, and on another until those ticks are 100 old. A player's meter is 24 bytes larger.

**Review.** At first only a busy thread kept to the share, and the test that had shown the bug was changed to have one. That was less strict: the original still counted 12,200 searches. A review put it back, with its workload and limit, and made the share hold on every thread.
`players_who_have_all_lost_four_seconds_get_every_tick_from_a_thread_with_time_to_spare` fails without the exception for the oldest ticks.
