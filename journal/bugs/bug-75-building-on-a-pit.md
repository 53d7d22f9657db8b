# Bug 75: a barrier or zone on a pit sent bodies through each other

**How it showed.** With the front of a pit of 4,000 closed, overlap stayed at 31 cm for 15 s, and 407 went through another. A crowd that pressed off a terrace of 4 m reached 23 cm with no operator at all.

**Cause.** Being eased out of a solid is a move that nothing resists. And a heap's weight adds up, while the force of a contact stops growing at 11 cm.

**Fix,** in version 5 of the rules.
- Whoever is eased out goes as a speck, and grows outside as a newcomer does.
- Whoever is squeezed by over 6 kN shrinks, and grows again as there is room.
- Specks then arrive in hundreds along one edge, and the [new check](bug-74-checks-that-were-weakened.md) saw a few pressed through each other, on 6 building sites of 40. So the kick now parts axes that are within 5 cm, where it only stopped them.
- That left one site in 100, and thousands of passages in a full nook or at the foot of a well: a speck is crossed in one substep, whatever the force. So it is now a rule (`solver/leeway.rs`).
  A body of under 6 cm radius and each neighbour keep to their sides of a line for the tick. Staying put is always allowed, so the limits never conflict, and walls keep the last word.

**Tests.** `a_pit_stays_solid_…`, `nobody_is_eased_through_another_in_a_nook` and `a_crowd_that_presses_off_a_terrace_stays_solid`, in `tests/closing.rs` of `quayside-world`. The worst tick's p99 is under 6 cm for
what is built, and 7.3 cm for the terrace. A whole pit that shoves at once went from 8.4 to 6.3. For specks: `not_even_specks_go_through_each_other`, `whoever_is_eased_straight_at_a_speck_goes_round_it`, 400 random sites, and the nooks and the well of [bug 16](bug-16-a-large-block-stops-the-show.md).

**Cost.** New rules. More bodies are small, and for longer: the last of 4,000 who join a crush at once is grown after 57 s, not 47. It was 78, until newcomers were let grow a little more boldly, which shrinking makes safe.
300 who join on one very spot are grown after 11 s, not 3. While anyone in a lot is small, its step makes one more pass over the pairs.

**What failed.** Easing as a force that fades with squeeze left 12 to 24 cm, and fans inside the zone. Shrinking only those on top of a heap left 10 cm, and only those who bear or are borne 8.2.
A kick of 1.2 m/s flung the rim of 300 who joined on one spot at 4.8 m/s.
Letting the crushed shrink further did not help specks. A rule for those under 3 cm only left 19 passages in the well, among the crushed. With the rule and no parting kick, specks stayed jammed.
When the eased always went round on the right, two who met along a wall stood for good.

**Review.** On 146 random sites, with specks, joins on others' spots and rebuilding, pieces with the least halo had the same bits as the whole in every tick. The newcomers' test and its 80 s are as they were in e83258b: only the margin has shrunk.

A second review found that the rule for specks could lock people in place for good. If a wall turned a move ever so slightly toward a speck, the whole move was dropped: 22 stayed in the corner of a nook that had been opened,
and 41 behind specks in a passage of 30 cm. Now the nearest allowed move is made, if it ends no deeper in any wall (`nobody_is_left_locked_in_the_corner_…`, `specks_do_not_plug_a_narrow_passage`). After that, 40 packed wedges
with slanting walls all emptied once opened. On 25 sites with throngs and joins on one spot, scattered pieces with the least halo had the bits of the whole in every tick, at four levels of SIMD and with overflow checked.

The sites' check that nobody is left stuck has one excuse. On site 4766 two zones were once closed round someone, and left 72 by 35 cm for a body of 41: to pass, it would have had to cross a zone, which the same test forbids.
So a body is excused only if no place that a point could reach from where it was built on has room for it to grow, or is a metre away.
