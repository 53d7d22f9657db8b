# Undo moved people who had not fallen from the block

**Who found it.** It was left open by [clients-1](bug-clients-1-the-console-and-the-page.md). The moved block was found by reading the code.

**How it showed.** A surfer under a thin deck, one on a low balcony, or anybody on an imported riser was counted as standing on the block, and Undo moved them onto it.
Undo of a short move also moved everybody who had stayed on the block.

**Cause.** The page guessed from a body's height: up to 1.85 m over the top was a jump, and up to 3.7 m was surfing. It has no terrain, so it could not see a floor in between.

**Fix.** The console's program asks the world's own ground for the floor under each body of the checkpoint, with the blocks and without. It lists those whose floor is a block, with that top, and the page compares tops.
The page's three tolerances are gone. One who was within a moved block's new outline, and still is, is left alone.

**Test.** `a_body_is_on_a_block_only_if_that_is_its_floor` in `crates/quayside`, which has taken over the jumpers and surfers of "Undo puts back only those…" in `web/console/test`.
That one has floors just below and over the stage now. Those two cases, and "Undo of a move by 1 m…", failed without the fix.

**Cost.** Each question reads the venue from a director, and indexes its blocks. The terrain is that of the console's `cluster.toml`.
