# Bug 83: a download cost a third of all final ticks (partly open)

**How it showed.** A download that added 1.5 s to the way down, within a second, cost a third of a player's final ticks for as long as it lasted. One of 1 s cost 13 to 27.

**Cause.** A full window is halved, to see whether the queue is the gate's own. On so long a path the trickle that keeps a connection alive filled the halved window by itself, and was never
counted as the probe, so the window stayed halved. And even a probe that works takes several of those long round trips, while a player could ask only for the last 64 ticks.

**Fix.** After a round trip, a packet of the trickle is the probe. `Missed` reaches back 256 ticks, in both clients, and a gate keeps as many. Its old form of 16 bytes is still valid, and is
still the one that is sent while nothing older is lacking. On a real cluster that was not enough: the gate also takes the queue for a thin line, and cuts its pace so far that
no old tick fitted before it was out of reach. So one that is 100 ticks old no longer waits for the pace, only for the ceiling.

**Tests.** `a_download_that_builds_a_queue_costs_no_final_tick` in `crates/transport`, and `a_final_tick_can_still_be_had_after_eight_seconds` and `final_ticks_that_a_download_has_cost...` in `gate::tests`.

**Cost.** A gate holds 256 final ticks of the crowd, not 64: by arithmetic, 200 to 300 MB more at a full house. `Missed` has a longer form, which an older gate refuses.
So servers are upgraded before clients. A check of the gates stalled ten new TypeScript clients for 6.5 s at gates of e83258b, twice. Each then lacked a tick that was over 64 old, and was ended for good as `Malformed`, with the wrong advice to update it.

**A queue that comes all at once.** One of 1.5 s still skipped more than the 128 ticks that a player may ask for, and 14 never came. The gate waited three long round trips: for the first acknowledgement, for the window to drain, and for the probe.
But nothing except the trickle had left during the first, so it had been draining all along. The drain now counts from the last packet that filled the window, which saves a round trip and proves as much.
`a_queue_of_a_second_and_a_half_costs_no_final_tick` shows it. None is lost up to 1.9 s. At 2 s, the longest round trip that the window allows for, 2 are, and at 2.5 s, 34.

**What failed.** Probing a quarter sooner left 7. Probing sooner still took a narrow line's own queue for a longer path.

**Review.** Read only. It found that the gate's tests of greedy players asked for only the last 64 ticks. They now ask for all: see bug 73.
The later fix was also only read. A sudden queue of 2.5 s now has an expected failure, `a_queue_of_two_and_a_half_seconds_costs_no_final_tick`.

**A longer one.** The window now allows for round trips of up to 5 s. And a path that grows all at once needs no probe, as it has had one: the last packet that left before the window was half full. If that took three quarters as long as the packet that filled it, and
an acknowledgement's wait more, the queue is not the gate's. That saves the second round trip. `a_queue_of_two_and_a_half_seconds_costs_no_final_tick` passes, and none is lost up to 3.5 s. At 4 s, 13 are: `a_queue_of_four_seconds_costs_no_final_tick` is expected to fail.
A queue that builds up over 3 s has to be probed again and again, and costs 1 tick at 2.5 s and 39 at 3 s. That model still charges for the repeats that [bug 86](bug-86-bad-lines.md) has since spared. This was not tried on real processes.

**Review of that.** Read only. The expected failure at 2.5 s became a passing test with its body unchanged.

**A queue that builds up.** A sweep of the model found more than was known: even 2 s, over two seconds, cost 8 ticks. A probe measured the path while it was still growing, so the window was soon full again, and was drained and probed again.
But every packet that left before a probe's verdict was sent into the old, small window, and is as good a probe. The window now follows their round trips. And a player whose 128 are spent may have 128 more of those that are over 100 ticks old,
out of the thread's share, so [bug 73](bug-73-allowances.md) is no worse. Of 104 downloads of 1.5 to 3.5 s, over up to ten seconds, 43 cost a tick before, and 10 do now. Those add 2.75 s or more over seven seconds or more, and seven of them cost more than they did.

**Tests.** `a_queue_of_up_to_three_and_a_half_seconds_that_builds_up_within_five_costs_no_final_tick`, whose cases lost up to 85 ticks before, and `a_player_who_has_lost_seven_seconds_gets_every_tick`, who got 162 of 210. The model has the gate's new allowance. None of this was tried on real processes.

**Cost.** A player's meter is 8 bytes larger. A greedy player has 128 more ticks at once, and one more a second, but only if the thread's share has room.

**Still open.** `a_queue_of_three_seconds_that_builds_up_over_eight_costs_no_final_tick` and `a_queue_of_four_seconds_costs_no_final_tick` are expected to fail. An allowance without end changed neither: by the time that the player's question comes, those ticks are over 256 old.

**Review of the allowance.** On real processes, over WebSockets, ten players' lines stalled for 6.5 s, and one gate stood still meanwhile. With the gates of f0d449a0 each went without 31 to 44 final ticks, and with the fix without none. Its test fails without it. The change to the window was only read.
A gate of e83258b does more than refuse the longer `Missed`: it closes with `Malformed`, and the client ends for good. All ten did, in two runs. So servers must be upgraded before clients.

## The trickle is enough

Every earlier fix shortened the time for which frames were dropped, or lengthened the time in which a player could ask. But a full path still takes five packets a second, and one packet holds seven final ticks. None need be dropped.

| Tried, in the model | Ticks lost behind 3 s over 8 | 3.5 s over 8 | 4 s over 4 | 5 s over 4 | 6 s over 6 |
|---|---|---|---|---|---|
| A client asks about each new gap at once, and not a round trip after its last question | 0 | 38 | About 60 | About 100 | About 190 |
| **And the transport tells the gate that the path is full. It then sends only final ticks, seven to a packet** | 0 | 0 | 0 | 0 | 0 |

The model's run ended before its last ticks had arrived, which made 12 seem lost behind 4 s, 42 behind 5 and 73 behind 6. They are taken off the first row, and the run is now longer for queues of over 3.5 s. So **most of the old loss behind a sudden 4 s was the test's own.**
Keeping each player's encoded ticks until they are confirmed was not built. It needs a new confirmation, and memory that every player can claim.

**Tests.** Both expected failures pass, as does `a_queue_of_up_to_seven_seconds_costs_no_final_tick_however_quickly_it_builds_up`. Their model of a gate and a client follows the new rules, which have tests of their own:
`a_full_path_is_given_every_final_tick_in_under_five_packets_a_second_and_holds_up_no_other_player` and `a_new_gap_is_asked_about_while_the_reply_about_an_old_one_is_awaited`.
On real processes, through a proxy that added 4.5 s over four, a Rust client lost 2 and 8 ticks before, and none in one run after. Frames there were small, and three gentler downloads cost nothing before either.

**Cost.** While its path is full a player gets no provisional state, which was seconds old. A WebSocket has only the client's half of the fix.

**Still open.** A player who has no partner takes a sudden queue of seconds for a dead gate, hangs up, and must shake hands through that queue. Behind 4 s one was away for 15 s, and never got 262 ticks (360 before).
`a_player_with_no_partner_keeps_their_connection_when_a_download_adds_four_seconds_at_once` is expected to fail. The fix to try is to keep the old connection until another has opened.
