# Bug 152: rot in a checkpoint's format byte stopped `replay`

**How it showed.** A check of the operators' commands read it. With one bit flipped in a checkpoint's fourth byte `replay` ended with "it is in format 3". `restore` copied the file, so the new world's `status` told of rot at once.

**Cause.** No checksum covers the mark, and only the archives' search for rot took an unknown format for damage.

**Fix.** All readers do. `replay` passes over any checkpoint that it cannot decode: if a stretch really is of another format, its segments say so.

**Test.** `replay_and_restore_pass_over_a_checkpoint_whose_mark_has_rotted`.

**Cost.** `restore` decodes each checkpoint that it copies.

**Review.** With one bit of a checkpoint's fourth byte flipped, a review saw `replay` and `restore` pass, and the new world's `status` tell of no rot.
