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
