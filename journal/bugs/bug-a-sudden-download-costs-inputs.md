# A sudden download cost inputs (open)

**Who found it.** An independent test of players' lines.

**How it showed.** A queue of seconds came at once on the way down, and inputs were refused as late though the way up was free (L5).
On `demo`, a TypeScript client whose incoming packets were held back lost none of 150 inputs behind 1 s, 22 behind 2 s, 32 behind 2.5 s and 117 behind 3.5 s.

**Cause.** Such a queue begins as silence. The client changes to its partner, which takes its inputs all along. But that seems silent too, so after under 2 s more the client hung up on it.
Inputs then waited for a handshake through the same queue, and that could be given up too.

**Test.** `nor_does_one_that_adds_three_and_a_half`, in the client, is expected to fail.
