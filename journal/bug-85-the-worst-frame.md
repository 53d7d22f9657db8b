# Bug 85: the whole crowd's worst frame (partly open)

**How it showed.** The worst frame was 107 cm out when many left, 88 when many came, and 103 or more two seconds after a far player's gate had died. The guard is 75.

**Causes.** A showing said nothing of the second before it, so a leaver's last second was guessed, and a newcomer's first was drawn at its end. A new gate dropped all but the budget of the `Watch` that came with a hello,
which cost a round trip. And a full house leaves a fifth of the room to catch up in, so a gap in the stream took five times as long to close.

**Fix.**
- A showing's [notes](../docs/whole-crowd.md#notes) say when each newcomer was first seen and each leaver last, and how far they went. They come from the two samples between showings. Now 43 and 52 cm.
- A gate takes up the whole `Watch` of a hello. Deltas that are already late go twice if there is room, as no repair would be in time. Among 3,000, with no partner: 72 cm.
- A partner stands in with the whole crowd while the player's gate is silent to both of them. In a crowd that fills the line: 38 cm with everyone shown, against 95 cm and 66%.
- A gate measures its room afresh when a budget changes. It had kept slices that no longer fitted for 6 s, each leaping three periods at a time.

**Tests.** `gate::tests::worst_frame`, with its limits as they were, and `gate::tests::standing_in`, which also holds the ceiling while a gate wakes. The vectors have notes.

**Cost.** Two additions to the protocol, for clients that ask. Notes take 10 bytes of a showing in which anyone came or went, and one to three for each of them. A player whose gate is silent sends their partner ten packets a second more.

**What failed.** Guessing from the mean of a body's last two moves gave 105, 88 and 104 cm, and four fifths of that way 100, 88 and 102. A partner that stood in on the player's word alone reached 316 kbit:
a far player's asking is still on its way when their gate wakes. One that stood in on its own judgement would pass the ceiling whenever two sound gates cannot hear each other.

**Still open.** Whoever has no partner, as a spectator has not, has nobody to stand in. From 300 ms away, among 40,000, they were up to 171 cm out with as few as 39% shown, and whole again 7 s after the death.
`so_does_a_far_player_who_has_no_partner` is expected to fail. After a stall of over half a second both gates send for 2 s more, and the whole crowd yields then, as the guard allows.

**Review.** A gate that had made no showing 30 ticks before could leave a leaver out of its notes, so gates disagreed. Leavers now follow from final state alone: `a_gate_that_starts_late_and_misses_ticks_writes_the_same_notes`.
Standing in brought [bug 114](bug-114-standing-in-passes-the-ceiling.md).

**Notes that differed.** The same reviewer found that a gate which lacked that tick noted only sizes, against W15, and for a while the audit allowed it. Such a gate now leaves the showing out, unless the slice had the same members 40 and 20 ticks before.
Nobody can then have come or gone but a speck, and no gate lists those. Leaving it out always had cost too much: `damaged_pieces_and_missing_ticks_cost_only_freshness` failed. The audit's check is strict again.
The tests are `a_gate_that_has_just_started_writes_the_same_notes_as_the_others` and the two after it.

That costs a third of a second more before a gate that has started, or has skipped ticks, shows the whole crowd. A tick that never comes costs a fourth showing while people come and go. But one that only comes late now costs its own alone, where it cost three.

**Review** of the notes. Read, and nothing found. The audit's check allows one form of notes again, and held in the players' stories on b875fcfd. Those have 400 bodies, so no districts or coarser levels.
