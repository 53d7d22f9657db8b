# Bug 11: `upgrade` to new rules stepped final ticks again

**How it showed.** After `upgrade` from 0b08bf4, a body in a pit of 300 opened 0.49 m from its last final place.

**Cause.** A stopped world has a checkpoint, and a log of the second or so after it. `upgrade` stepped those ticks, most of them final, by the only rules that it had: the new ones.

**Fix.** The program keeps the rules that it replaces. `Rules` names a version, the `Ground` carries it, and the few places where versions 4 and 5 differ ask. `upgrade`, `restore` and `replay`
step each tick by the version that its history names. A world of a version that the program lacks is refused. Bodies also keep their size, and the ways out that are barred to them, as a generation opens.

**Tests.** `the_ticks_of_e83258b_are_replayed_restored_and_upgraded_by_the_rules_that_made_them`, on a world with a block on its crowd, as both versions step a plain pit alike. And the `pinned` tests,
whose digests for version 4 were taken before the step was touched.

**Cost.** Each later change to the step must leave the old one selectable, for as long as its worlds are to be upgraded.

**Version 3,** of 0b08bf4, has another body, other legs, other contacts and another ground. At first its last ticks were stepped by version 4, which left a pit up to 0.6 m off. Now it is kept in `crates/world/src/third`:
700 lines of plain code, without SIMD, pieces or halos, which only `upgrade` uses. It takes only a checkpoint whose bodies add up to its own sums.
It was stepped beside that build's own code on 119 riots of 400 ticks, with joins, leaves, surfers and blocks, and every body had the same bits in every tick. Two of those digests are pinned in `third/tests.rs`, and
`a_world_of_0b08bf4_opens_with_no_final_tick_changed` upgrades a real pit.

**Review.** Version 4 was stepped beside the code of e83258b on 146 random sites of 600 ticks, with terrain, outlines, joins, and blocks and zones that come and go. Every digest was the same.
A second review read how `upgrade` uses version 3, but not that version's step, and found nothing. The limits of bugs 16 and 75 leave version 4's pinned digests as they were.
