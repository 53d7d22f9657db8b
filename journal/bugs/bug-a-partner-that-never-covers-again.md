# A partner that once failed to send a tick never covered that player again

**Who found it.** An independent test: a full house on 81 machines, with a zone cut off, and with a gate paused.

**How it showed.** Most of the players who lost their gate played on with no late tick. A few got none for 1.3 s, and got those ticks up to 2.2 s after their start, which broke P7.
The late ticks told the story. All from the fault on came two to a frame, as ticks that are asked for do. Then twelve came at once, which is where a gate begins whose player is far behind. So the partner had the player's seat, and had sent them nothing.

**Cause.** A partner finishes one run of ticks before it begins the next, as the player's own gate takes the first to have been sent. But a gate sends no tick that is over twelve behind its newest.
If a run waited that long, for room or for the indexer, none of it could be sent, so it was never finished, and no later run was begun. Nothing showed until the player's gate failed.

**Fix.** A run counts as finished once none of its ticks can be sent.

**Test.** `a_partner_that_could_not_send_what_it_had_taken_on_covers_the_next_failure`, in the gate.

**Cost.** None.

**Not known.** Why those partners' earlier runs had waited. We infer the cause from the report and the code: the run was not traced.
