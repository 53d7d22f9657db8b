# Bug 81: a sudden overload of a shard set off elections, and made ticks late (partly open)

**How it showed.** A shard's replicas became so slow that they could do a quarter of what they were sent. All of 12 shows then had late ticks, the worst of each 439 to 953 ms. No answer was wrong.

**Cause.** Only deciding was bounded in a turn. Reading was not, nor applying what had been committed, and no heartbeat leaves until the turn ends. The first long turn was a commit of four inputs, 30 ms at this speed, and cost the lead.
Gates then sent the new leader all that was unanswered, in one message each, and reading that cost it the lead too.

**Fix.** All three are bounded.

- The mesh leaves a gate's inputs undecoded, in `log::Unread`, and decodes a share in each turn. The simulator's shell uses the same queue. Every other message goes past, so a gate's word of who is heard does not wait.
  A message can be read in part, so a large resend, or a thief's, makes no longer a turn than small ones.
- A leader proposes as soon as it has decided a turn's share, so no entry is more than a turn's work.
- It applies one turn's share of what is committed, and leaves the rest for the next. Followers apply everything, and lanes get their seals from them.

The worst ticks of eight shows are now 375 to 391 ms, and 357 to 365 at twice what the log can do. The lead still moves three times in each, by hand-over: a leader that lags gives way to a follower that does not.

The shares are counts, so a machine can still be too slow for them: one that is about ten times slower than ours, on all three replicas at once. A seal then left only at the end of a turn of 22 ms, after it had waited 30 for more inputs.
So a leader times its shares (`shard::pace`). After one of over 10 ms it seals first and waits for nothing, decides nothing until that seal is committed, and has only one share under way.

**What failed.** A bound on reading alone left worst ticks of 393 to 564 ms. With all three, but reading eight inputs for each that is decided, they were 391 to 411.

**Tests.** `a_sudden_overload_of_a_shard_makes_no_tick_late` in the simulator, `a_turn_decodes_only_its_share_of_a_gates_inputs_and_leaves_the_rest_for_the_next` on real sockets, and one beside the queue.

**Cost.** One more copy of each input's bytes. A leader that is sent over 2,048 inputs in 8 ms makes more and smaller entries. A leader that is too slow accepts about a twentieth fewer inputs in the simulator, and fewer still where a commit takes long. A gate's message whose inputs are garbled is dropped from there on, and no longer ends its connection.

**What is left.** At nearly eight times what the log can do, each of ten shows had a late tick before shares were timed, the worst of each 416 to 512 ms. Now seven of eight have none, with 381 to 388 ms, and the other has 433. In six shows each, the worst ticks were 371 to 430 ms at four times, and are 338 to 362. At fifteen times they were 560 to 643, and are 432 to 565. At twenty, one show had over 1.6 s both before and after.
What remains is two hand-overs in a row at the onset, as each new leader decides a share before it knows that it is slow, and a share that takes longer than a tick.
`at_nearly_eight_times_what_it_can_do_most_shows_have_no_late_tick` holds the gain. The hand-overs were [mended later](#answers-have-a-share-too).

**Review,** before shares were timed. It is narrowed, and not gone.
At four times, six shows had 366 to 390 ms, but the simulator is kind there. It charges nothing for receiving and decrypting inputs that are not yet decoded, which the mesh bounds only at 512 kB from each gate in a turn.
With [runs](bug-95-slow-answers-after-a-restart.md) charged their whole weight, one show of three had 419 ms. With a fortieth of an input's work for each that arrives as well, and no such bound, all three had 412 to 492.

**Review** of the timed shares. Read only, and nothing found. The old expected failure's load is still held to 400 ms by an expected failure, now in up to 128 shows: after bugs 170 and 171 the first 16 had no late tick. The gain has been seen only in the simulator.

## Hand-overs in mid-overload

After the changes for slow disks and to the grace, `at_nearly_eight_times_what_it_can_do_most_shows_have_no_late_tick` failed with three late shows of eight. About half of the late ticks were at the onset, and the rest at later hand-overs.
A leader that was handing over went on deciding shares that it could not propose, and its word to the successor waited for those turns. Shows with a late tick, of 48, each option by itself:

| Option | Late | |
|---|---|---|
| As it was | 13 | |
| Take a replica's lateness off its usual sync, lest a busy one seem to have a slow disk | 13 | The first guess. Not one show changed |
| Hand over only if the next seal is most of a tick away | 12 | |
| **A slow leader decides nothing while it hands over** | 9 | Kept. All nine are within a second of the onset |
| A seal never waits after a full share | 3 | Not kept. A quick leader that has only stalled would then refuse inputs that were in time, which is the commoner case at a full house |

The rate of d39c311a over these 48 was not measured.

## The successor inherits the overload

A new leader now knows from its predecessor's status that it will be slow, and seals first. [The figures](../a-stall-of-any-length.md#overload) are of few shows. A share that takes longer than a tick is still left.

## Answers have a share too

With quicker elections, two shows in 96 had a late tick at four times the load, and at eight times many came within 5 ms of one. A trace of every turn showed three causes.

- **Answers were not bounded.** They wait for a mark, and one mark freed those of many entries in one turn. A turn now sends one share.
- **A long turn could be silent,** since appends stand for heartbeats. Followers then waited for two long turns, and campaigned. A turn that does a full share now always speaks.
- **A seal and a hand-over shared their turns with answers.** A hand-over then took over 40 ms and was given up. The leader proposed again, and its successor, with the shorter log, lost the election that it had been told to begin.
  A slow leader now sends no answers beside a seal or a hand-over, and a share of answers is timed as one of inputs is.

From the example `flood`, cut to the first second of overload: shows with a late tick, and the worst tick in ms. Each row adds to the one before.

| | Four times | Eight times |
|---|---|---|
| Before | 2 of 96, 403 | 0 of 96, 398 |
| A share of answers, and no silent long turn (not measured apart) | 0 of 96, 357 | 0 of 96, 399 |
| No answers beside a seal, and their share is timed | | 2 of 64, 431 |
| **Nor beside a hand-over** | | 0 of 96, 374 |
| A leader's pauses are taken off its round trip. Not kept | | 0 of 96, 364 |

The last is the commit "Try forgiving a busy leader's pauses in its round trip". Added to the second row it made two shows of 64 late. It would also keep a leader that stutters for longer, which is the commoner fault.

**Cost.** Those short shows accept 4 to 6% fewer inputs. Why was not traced. A leader that is not given a full share in a turn does as before.
`an_overload_of_eight_times_what_it_can_do_makes_no_tick_late` is now an ordinary test, and `an_overload_of_twenty_times_what_a_shard_can_do_makes_no_tick_late` is the expected failure.

## Twenty times

A slow replica now [keeps reading, deciding and answering out of a seal's way](../a-seal-goes-first.md). At twenty times the load every show had a tick of over 480 ms. Now about one in ten has a late tick, of up to 410, so the expected failure plays up to 256 shows to find one.
