# Bug 85: the whole crowd's worst frame (partly open)

**How it showed.** The worst frame was 107 cm out when many left, 88 when many came, and 103 or more two seconds after a far player's gate had died. The guard is 75.

**Causes.** A showing said nothing of the second before it, so a leaver's last second was guessed, and a newcomer's first was drawn at its end. A new gate dropped all but the budget of the `Watch` that came with a hello,
which cost a round trip. And a full house leaves a fifth of the room to catch up in, so a gap in the stream took five times as long to close.

**Fix.**
- A showing's [notes](../../docs/whole-crowd.md#notes) say when each newcomer was first seen and each leaver last, and how far they went. They come from the two samples between showings. Now 43 and 52 cm.
- A gate takes up the whole `Watch` of a hello. Deltas that are already late go twice if there is room, as no repair would be in time. Among 3,000, with no partner: 72 cm.
- A partner stands in with the whole crowd while the player's gate is silent to both of them. In a crowd that fills the line: 38 cm with everyone shown, against 95 cm and 66%.
- A gate measures its room afresh when a budget changes. It had kept slices that no longer fitted for 6 s, each leaping three periods at a time.

**Tests.** `gate::tests::worst_frame`, with its limits as they were, and `gate::tests::standing_in`, which also holds the ceiling while a gate wakes. The vectors have notes.

**Cost.** Two additions to the protocol, for clients that ask. Notes take 10 bytes of a showing in which anyone came or went, and one to three for each of them. A player whose gate is silent sends their partner ten packets a second more.

**What failed.** Guessing from the mean of a body's last two moves gave 105, 88 and 104 cm, and four fifths of that way 100, 88 and 102. A partner that stood in on the player's word alone reached 316 kbit:
a far player's asking is still on its way when their gate wakes. One that stood in on its own judgement would pass the ceiling whenever two sound gates cannot hear each other.

**Still open.** Whoever has no partner, as a spectator has not, has nobody to stand in. From 300 ms away, among 40,000, they were up to 171 cm out with as few as 39% shown, and whole again 7 s after the death.
`a_far_player_who_has_no_partner_sees_a_full_crowd_two_seconds_after_their_gate_has_died` is expected to fail. After a stall of over half a second both gates send for 2 s more, and the whole crowd yields then, as the guard allows.

**Review.** A gate that had made no showing 30 ticks before could leave a leaver out of its notes, so gates disagreed. Leavers now follow from final state alone: `a_gate_that_starts_late_and_misses_ticks_writes_the_same_notes`.
Standing in brought [bug 114](bug-114-standing-in-passes-the-ceiling.md).

**Notes that differed.** The same review found that a gate which lacked that tick noted only sizes, against W15, and for a while the audit allowed it. Such a gate now leaves the showing out, unless the slice had the same members 40 and 20 ticks before.
Nobody can then have come or gone but a speck, and no gate lists those. Leaving it out always had cost too much: `damaged_pieces_and_missing_ticks_cost_only_freshness` failed. The audit's check is strict again.
The tests are `a_gate_that_has_just_started_writes_the_same_notes_as_the_others` and the two after it.

That costs a third of a second more before a gate that has started, or has skipped ticks, shows the whole crowd. A tick that never comes costs a fourth showing while people come and go. But one that only comes late now costs its own alone, where it cost three.

**Review** of the notes. Read, and nothing found. The audit's check allows one form of notes again, and held in the players' stories on b875fcfd. Those have 400 bodies, so no districts or coarser levels.

**The test had passed by luck.** `two_seconds_after_their_gate_has_died_a_far_player_sees_the_crowd_where_it_was` failed, at 102 cm, when batches of inputs left at slightly other times, which only shifts which packets are lost. Before that change, with delays of 264 to 300 ms in steps of 3,
7 of 13 runs were over 75 cm. There were two causes, both savings of bytes that a line with room does not need. A leap skips a showing that the player has yet to draw, and a late delta's second copy waited until all else had gone.

| With 12 delays from 282 to 315 ms | Over 75 cm | Worst |
|---|---|---|
| As it was | 10 | 102 |
| No leaps | 5 | 111 |
| The second copy in the next message | 12 | 92 |
| Both | 0 | 74 |

Both now hold while the line has room for every delta twice. Then 1 of the 13 is over, at 85 cm, and 4 of 11 beyond 300 ms. A full house has no such room, and is as it was.
Going by the size of the backlog, and not by the room alone, was tried and was as bad as before: a new connection's first frames show too little room.

**So had another.** `a_player_who_was_cut_off_for_seconds_leaps_to_the_present_without_keys` failed when batches moved again. With its first span lengthened in steps of 7 ms, 2 of 12 runs had failed before that, and 3 after.
In those, 5 kB of old final ticks went first, and deltas that were already 75 ticks behind were given up. Old ticks that do not press now wait while deltas are over two seconds behind, and 12 of 12 pass.

**Since [one bucket](../one-bucket.md),** a player's hello says that they have no other gate, so the new one has the whole rate from its first frame. `a_far_player_who_has_no_partner_sees_a_full_crowd_two_seconds_after_their_gate_has_died` passes, among 20,000.
It still failed a few commits before, with the same design, so it has little margin. A full house has not been tried.

**Twelve such players.** Three of them are shown only 93 to 97% in some frame, so `each_of_twelve_far_players_with_no_partner_sees_a_full_crowd_two_seconds_after_their_gate_has_died` is expected to fail. The new gate begins about 40 ticks behind, which leaves no time to repair a lost delta.
We tried sending every delta that had waited a second twice at once. Then seven of the twelve fell short, as the copies hold up the deltas behind them. It was not kept.
