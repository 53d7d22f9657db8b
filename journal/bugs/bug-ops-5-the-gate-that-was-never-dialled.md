# Bug OPS-5: clients never dialled the one gate that was left

**Who found it.** An independent test of the operator's tools.

**How it showed.** Two gates of three had been given other addresses. After the next switch 17 of 18 TypeScript players stayed out for good, dialling the two dead addresses in turn.

**Cause.** During the stop they had begun to move to their partner, which made their connection to the third gate the *old* one. That is kept until a welcome, TypeScript did not
drop it when it closed, and a gate that is in use is passed over. Rust dropped it, but only once the transport had found it dead.

**Fix.** In both, the old connection does not count when a gate is picked for the player's own. TypeScript also drops it when it closes.

**Tests.** `the_gate_that_a_player_was_moving_from_is_dialled_again_when_no_other_answers`, and its like in `web/client/test/client.test.ts`.

**Cost.** A player whose move fails may spend one try on the gate that is draining.
