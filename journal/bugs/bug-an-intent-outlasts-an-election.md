# An intent outlasted its 2 s after an election, if a gate had died

**How it showed.** `./test` failed once on a busy computer: `far-side.toml` had "given a wrong answer". The message kept only the report's end, and the log only its beginning, so the promise was not named, and the record was gone.
What was left: syncs of over 100 ms, bots 1.6 s behind, every player let in, and no tick final later than about 460 ms. The message now names the promises and their reasons, first and last.

**The cause below is inferred for that run.** It is the only way that we found for that scenario to break a promise of safety with so few late ticks.

## The search

Parts and bots were stopped with signals, at random, on a computer whose load was 50 to 100.

| Runs | Starved | Wrong answers | Mistimed intents |
|---|---|---|---|
| 23 of `far-side.toml`, with 800 or 1,500 players | Bots, any part, or only by the load | 0 | 25 in one run, among late ticks |
| 9 with a silence, a reconnection or a bad line in every second, and no fault | The same | 0 | 0 |
| 2 in which bots did not dial for 12 s, as when they are under a second behind | | 0 | 0 |
| 9 of `closing-time.toml`, with 300 players | The control group, or anything, for up to 3.5 s | 0 | In three runs, among late ticks |
| **2 with a silence in every second, a gate dead for 5 s, and a shard's replicas stopped for up to 150 ms** | | 0 | **In both, and only while the gate was dead** |

Heavy starving hid it: the check does not call a mistimed intent wrong near a late tick. Wrong guesses, from reading: frames written against lists that the bots' second reader lacks, the far crowd's fine bytes, and bots that speak to a dead gate.

## Cause

A new leader listened for 500 ms before it called a player silent, if any gate that had reported them in the last minute was now quiet. That gate might be one whose link was just coming back.
But ticks go on being sealed meanwhile, and a lapse has only about 400 ms to spare. So with a dead gate, an election in the half second before a lapse made it late.

In `far-side.toml` half the crowd falls silent at 20 s, and a gate dies at 22. On a quick computer the lapses fall due just before that. With bots 0.6 s behind they fall due once the gate is quiet, and slow disks bring elections.

## Fix

- After a mere change of leader it listens for one report, 200 ms. By then the followers have named any gate that only they hear, and a leader that is giving way ends no such intent. After an outage or a restart it still listens for 500 ms, and may hold its seals.
- A gate dated a player's last packet at their seating, which waits for the control group. It now takes the hello's arrival. This was found by reading.

| Other option | Why not |
|---|---|
| Forget a quiet gate sooner than after a minute | The lapses of the first seconds after its death would still be late, and those are this case |
| The old leader passes on whom it has heard | A new message, for what the followers' lists of callers already tell |

**Cost.** If the new leader is cut off from a player's only gate, and no follower tells it so within 200 ms, that player's intent ends 300 ms sooner than it did.

**Tests.** `a_silent_players_intent_ends_within_two_seconds_if_their_partner_is_dead_and_the_lead_changes_just_then` and `a_player_whose_seat_comes_late_is_reported_as_heard_at_their_hello`.

## Verdicts that a slow computer could turn

The 2 s of an intent are a deadline, so a venue that is starved enough misses them. The check took that for a wrong answer unless a tick was late nearby, but reports travel by threads that no tick waits for.

| Verdict | Rested on | Now |
|---|---|---|
| An intent ended late | No late tick nearby | Also on how late. It breaks P4 if the recorded waits of the worst gate thread and the worst replica of the body's shard cover all of that. Otherwise P6 |
| An intent ended early | No tick sent 1.4 s late | P4 too if those waits, the gap between the player's packets and the 200 ms between reports add up to the 1.9 s of a lapse |
| A body joined over 2 s after its player gave up | Nothing | P4 if such waits, with the control group's for the shard's, cover the rest |
| A final tick that nobody stepped | A killed node's record lacking at most 200 ms, and having no holes | The last event that it did write, and the events on both sides of each hole. Only that node's lots go unjudged, and only then |
| The archived log ends too soon | The archive catching up in 30 s | It is waited for while it advances |

P4 fails a run that is not void, so the first three let no run pass that failed before. An intent that never ends is P6 on any computer, as the waits are counted only over its 2.3 s.

On a fleet the waits include the longest that a packet waited for its relay. One full house, whose bots were 31 s behind, had two intents end early after its script. Its record was not kept, so we do not know which wait it met.

The waits are those of any gate, not only the player's. On a fleet with one starved machine a true breach is therefore listed under P4, with the same words.

### The first rules excused too much

| First rule | Why it was wrong | Now |
|---|---|---|
| 300 ms of waits excused an early end | It took every player to have paused for 1.4 s, the longest gap that the record leaves out | The gap is a client's keepalive, 500 ms, and what bots were behind. So it takes 1.2 s |
| Each election of any shard excused 200 ms | It needed no wait, and one election is just the bug above | Only the second and later of the body's shard, within 333 ms of the deadline, each within 200 ms of a wait of 21 ms or more in that shard |
| Any replica's waits counted | Another shard never hears of the body | Its own, unless a stop may have changed the number of shards |
| One hole left every lot unjudged for the whole run, and a kill every lot for a while | The record did not say where a hole was | The reader gives each hole's span |

We did not take a flat 1.4 or 1.7 s for an early end: an idle player's keepalives leave only 1.2 s, and starved bots less. Nor did we drop elections altogether, as waits of 30 ms can bring several.

Still open:

- A queue beyond a bot's socket is in no record, nor is a gap of under 1.4 s that lost keepalives made. An early end that needs one is listed under P6.
- Elections under 200 ms apart can still put a lapse off. If slow syncs alone bring them, that too is P6.
  `a_silent_players_intent_ends_within_two_seconds_though_their_partner_is_dead_and_leaders_come_and_go` is expected to fail. Followers now [pass on the reports that a leader lacks](../a-way-round-a-cut-link.md) within about 80 ms,
  so a new leader could listen for less than 200. That was not tried: on a slow link between replicas it would end a heard player's intent instead. An exact rule would have it listen until each follower that it hears has named its gates.
- Tests of `quayside up` knock again for 60 s at a gate that does not answer, with no evidence that it is starved. They keep no record of waits, and a starved gate need not declare overload.

## A test that raced with its own client

Once, at a load of 250, a test on real processes found an input in the history of which its player knew nothing, 46 ticks after that player's last.
The client makes a walk again after 1.5 s, and did so between the test's last look and its dropping the client. Every test with a crowd could meet this. Its players now end with a stop, which is never made again once it is accepted.

## The miss that must show

`audit/quick.txt` expected every run of `far-side.toml` to miss the guard on acknowledgements, 50 ms at p99. That needed a computer that is slow enough.
With 400 players and no late tick it was 83 ms, and [an earlier run](bug-86-bad-lines.md) had 55. Only two seconds are slow because of the bug, so quicker answers elsewhere would have failed `./test`.

What must show is now p99.9, against the same 50 ms. It was 1.2 s in that run and in three earlier ones, whatever their load. The guard itself is listed as one that may fail.
