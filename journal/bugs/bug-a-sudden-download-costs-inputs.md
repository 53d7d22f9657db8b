# A sudden download cost inputs (partly open)

**Who found it.** An independent test of players' lines.

**How it showed.** A queue of seconds came at once on the way down, and inputs were refused as late though the way up was free (L5).
On `demo`, a TypeScript client whose incoming packets were held back lost none of 150 inputs behind 1 s, 22 behind 2 s, 32 behind 2.5 s and 117 behind 3.5 s.

**Cause.** Such a queue begins as silence. The client changes to its partner, which takes its inputs all along. But that seems silent too, so after under 2 s more the client hung up on it.
Inputs then waited for a handshake through the same queue, and that could be given up too.

**Fix,** in both clients. A far player already [keeps an open connection](bug-87-a-far-browser-is-slow-to-return.md) while no gate at all is heard. Now everyone keeps one that takes their inputs, until about 4.6 s after their last frame.
The standby tries other gates meanwhile, and the player changes to it as soon as it opens. Behind a queue it cannot open before the partner is heard.

| Not chosen | Why |
|---|---|
| More patience with a silent gate | Every real failure would take longer |
| Keep it for 10 s, as a far player does | A near player is back from an outage sooner by a new handshake than by TCP's next try |

**Test.** `a_download_that_adds_up_to_three_and_a_half_seconds_costs_no_input`, in the client. Without the fix 28 inputs are refused behind 2.5 s, 65 behind 3 s and 112 behind 3.5 s. The run on `demo` now loses none.

**Cost.** A near player whose gate and partner have both died dials one gate at a time for 2 s longer.

**Left.** A queue of over about 3.5 s that comes at once still costs inputs: `a_download_that_adds_six_seconds_costs_no_input` is expected to fail.
