# Bug 74: checks that were weakened, or could not see what they claimed to

A review of the history found checks that had been loosened while something else was being mended. Each has a section here.

## Inputs that a client makes again

**How it showed.** Since c33c6d1 the tests of real processes took any number of inputs that the Rust client made again by itself. Before, one failed them.
A client that repeated its input for no reason would have passed.

**The fix.** `play` in `crates/quayside/tests/processes/show.rs` fails if an input is made again, unless in that turn or the one before the latest input was refused, or there may have been
1.5 s with no answer. Those are the client's two reasons. The silence is timed over two whole turns, so a busy computer excuses more, and cannot fail it.

## The bots' window

**How it showed.** Since 277e670 and 927ed4b, bots on a fleet timed an input by when it would reach its gate, up to 3 ms after it went onto the socket.
So inputs that were refused in the last 3 ms of their window did not count against the guard, and acknowledgements looked up to 3 ms quicker.

**The fix.** An input is timed by when it went onto the socket. The other figure is reported beside it, as `delivered_in_window_accepted_share`, and no guard uses it.
An input that is accepted too late is still judged by when it was delivered. The test is `the_networks_transit_is_reported_but_takes_no_input_out_of_its_window`.

**What it cost.** The bots' records have a new layout, 9, so older ones must be checked by the program that made them. Figures for acceptance and acknowledgement that were taken on a fleet
from 277e670 to e83258b are by the looser rule, and may be lower by this one. They could not be taken again. On one computer nothing changes.

## The check on bodies could not see a slow passage

**How it showed.** 407 bodies went through others in a closed pit, and the check, which rehearsals use too, saw none.

**Cause.** It asked for a change of sides within one tick.

**Fix.** `Passages` follows a pair for as long as each one's axis is inside the other, and counts it if they part on other sides than they met. It holds for bodies of any size. The test within one tick stays.
A rehearsal still looks at ticks side by side, and follows their `Encounter`s in order afterwards.

A rehearsal took any small body inside a solid for a joiner who was landed there. Those who are eased out are now small too, so it judges joins and moves where they land.

**Tests.** `a_body_that_goes_through_another_is_seen_once_at_any_speed` in `quayside-world`, and `a_body_that_takes_seconds_to_go_through_another_is_caught` in `quayside-rehearsal`.

**Cost.** None to a show.

**Review.** Read only. Whatever the check of one tick counted still counts. A joiner in a solid is now caught as it lands, and only a body that is being eased out is excused for its depth.

## What the simulator did not check at the gates

| Check | Was | Is |
|---|---|---|
| Ticks sent twice | Since d50e636 only another gate's copy counted | `in_a_calm_show_no_partner_sends_anything` also counts what one gate repeats unasked |
| The ceiling | Since 61a1909 it was tried only at a budget of 200 kbit/s | 600 players are played at 300 too, with estranged partners and after an outage |
| Lapses | Judged only in a calm, and only by inputs | By every packet that a sound gate reads, under single faults and in stories. A vanished player's intent must end in any show |
| Final scenes | Only each view was judged | Each scene must hold the true nearest, and equal its other copies |
| A stalled gate | 1% of the inputs that reached it might be refused | The guard holds too: 0.1% of all that were in their window |

On the old code the checks of scenes and of lapses fail, by [bug 1](bug-01-torn-final-scenes.md) and [bug 12](bug-12-heard-without-a-seat.md).

**The last one found a fault.** With stalls of 600 ms and 2% loss, 25 inputs of 24,043 were refused. A client with a partner left an input's last chance to the copy. If the input was lost and the
partner was the gate that stalled, nothing brought it. For 10 s after a late answer, both clients now repeat it to their own gate too. That costs a packet more for each input of a far player on a line that loses some.
