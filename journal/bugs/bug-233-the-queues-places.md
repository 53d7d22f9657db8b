# Bug 233: `QueueFull` from an empty queue, and places given in an outage

**Who found it.** An independent check of clients' records.

**How it showed.** With `longest = 5`, five queued and went away. The API then said that nobody waited, and a newcomer was turned away as `QueueFull`. So was a ticket of the highest priority, whose place would have been 1.

**Cause.** The limit counted entries, with those who are passed over but keep their turn for five minutes. It was there to bound memory.

**Fix.** It counts those ahead of the newcomer. Entries have a bound of their own, of twice as many.

**Test.** `only_one_whose_place_would_be_beyond_the_longest_is_turned_away`.

**Cost.** The control group may hold twice as many entries.

## Places given in an outage

Eight players came 1.5 s apart while the control group had no majority, and were let in as 3 7 4 6 0 1 2 5.

**Cause.** Clients change gate meanwhile, and a gate forgot those who had left it. And the log believed a gate only about the last 10 s.

**Fix.** A gate keeps the time of each first hello until the control group has answered, and goes on asking for those who have gone. The leader checks the ticket as ever, and gives or corrects the place by the earliest time that any gate tells.
It believes times back to 10 s before the venue stood still, for two minutes after it has gone on. So in a show that is running, a gate can still move nobody forward by over 10 s.

| Not chosen | Why |
|---|---|
| A gate signs the time, and the client shows it again | A change to the protocol and every client, and a key that the log can check for each gate. It was added later: see below |
| Speak only for those whose seats have ended | **Failed:** two players of eleven lost two places. A seat outlasts a client that has moved on. Half a second with no hello now counts as gone |

**Tests.** `those_who_come_in_an_outage_get_in_in_the_order_in_which_they_came`, in the simulator, which failed without the gate's part, and `those_who_come_in_an_outage_keep_their_order`.
`a_gates_word_of_when_a_player_came_moves_nobody_forward_in_a_venue_that_has_been_running` holds the limit.

**With several threads.** An independent test of that fix found 2 to 21% of 100 or 300 players overtaken, in seven runs of seven, and none with one thread to a gate. A client that comes back to a gate may get another thread.
Its place was told to all threads, so the first forgot a hello that it had not reported; and the leader kept only the last request of each gate. Now a place ends only a hello of the last half second, and the leader merges requests:
`two_threads_of_a_gate_do_not_undo_each_others_word`. So a player whose place takes longer than that costs one more request.
That was not enough: 9 of 100 were still overtaken. The leader's "noted" went to all threads too, so it now names the hello's time. Then none was, in three runs. The gate's part has no test but that script.

**Cost.** A gate thread keeps up to 16,384 more tickets. One who gave up in the outage gets a place, and is passed over 15 s after it.

## A gate that restarts in the outage

**Cause.** Nothing can be logged without a majority, so the gate took its times with it.

**Fix.** A gate that has no lease, or no answer within half a second, answers a repeated hello with a `Stub`: the time, and a hash of it and the player under the world's secret key, which every gate has already.
The client shows it in its hellos until it is told a place. The next gate checks it, and passes the time on apart from its own.

A player chooses when to show a stub, so the log treats it more strictly than a gate's word. One that is too old is ignored, where a gate's time is moved up to the limit: otherwise a kept stub would always be worth 10 s.
So is one of a player who has had a session end since, or they could get in, leave, and go to the front again.

| Not chosen | Why |
|---|---|
| The client says how long it has waited | Anyone could claim the start of the outage |
| Gates write the times to disk, or tell each other | A gate's machine may not come back, and the test restarts both gates at once |
| A follower keeps them | It can restart too, and there may be none |

**Tests.** `those_who_come_in_an_outage_get_in_in_order_though_the_gates_restart_in_it`, which was expected to fail. `another_gate_believes_a_stub_only_as_it_was_given_…`, `a_stub_gives_its_turn_only_while_it_is_fresh`,
`a_stub_gives_no_turn_to_one_who_has_been_in_since`, and "a player shows their earliest stub…" in TypeScript.
On `demo`, with two control replicas paused and every gate killed, eight players got in as 0 7 6 4 5 1 2 3 before, and in order after: one run each.

**Cost.** A purpose and a message more in protocol 3, which is in no release. Neither is sent while the log answers in time.

**Left.** The turn is lost if the gate dies before a stub has left it, or the page is reloaded as well. [Both have since been mended.](../turns-in-an-outage.md) One whose last session ended less than the outage's length before it has no use of a stub, as the log dates that ending by the new schedule.
