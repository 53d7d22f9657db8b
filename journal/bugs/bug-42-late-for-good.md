# Bug 42: a far player had every input refused as late

**How it showed.** In the simulator's concert 710205, at e83258b, a player 300 ms away had every input refused from 11 s to the show's end.

**Cause.** The venue's clock stepped back by 500 ms at a cold start, and forward again. The client takes the quickest way up and the quickest way down, which need
not be one ping's. It knew of a step only if those added up to less than nothing, and a step that is shorter than the round trip does not do that. So it took the path
for 52 ms each way, with 510 ms of jitter, and stamped the present tick. It would have needed half a minute to forget that. Refusals only made it ping sooner.

**Fix,** in both clients. Two samples whose ways add up to plainly less than the quickest round trip ever are across a step, and the older is dropped. That cannot see a step
on a path that has since grown longer, so there is a last resort too: when for 5 s every promptly answered input has been refused as late, and no one ping
has been as quick as the path is taken to be, the client forgets what it knew of the clock and the path, and measures them as a newcomer does.

**What failed.** Starting afresh on refusals alone made near players on a slow computer stamp ahead.

**Tests.** `a_far_player_still_stamps_ahead...` and `a_player_whose_inputs_are_all_refused...`, in `session::tests::homes` of `crates/client`. The recorded
conversations hold TypeScript to the same.

**Cost.** After a step, or a fresh start, a client pings quickly for a second.

**Review.** Read only. Nothing was found. A player who acts only once is corrected too, as a refused input is made again.
