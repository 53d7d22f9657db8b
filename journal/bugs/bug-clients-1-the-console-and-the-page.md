# Bug clients-1: the console's Undo made a deck solid, and other faults of the console and the page

**Who found it.** An independent test of the clients.

**How it showed.** A deck with three fans under it was removed and put back. It came back with no underside, and the three were lifted onto it.

**Cause.** The board had no undersides, and a removal was undone by adding a barrier, which stands on the ground and comes last in the list. Whoever was within a block's outline was taken to stand on it.

**Fix.** `Rebuild::Restore` puts the whole block back under its old number. Who stands on it is told by the heights in the first checkpoint that is no older than the map, which archives already serve for the map's pressure.
A move to a point landed on the lowest floor, so a move can now name a floor's height, as `Area::Floor`.

**What failed.** Going by the board alone. It has no heights of bodies and no terrain, so Undo put nobody back on a deck, and moved those on a balcony. Heights in surveys would cost every sim node bytes all the time.

**Cost.** The question waits up to a second if anyone is within the outline. The log has a new variant, at the end of its enum. A surfer under a thin deck, or on a low balcony, could still be taken for one on the block, until [Undo went by floors](bug-undo-goes-by-floors.md).

**Test.** `a_removed_deck_is_restored_with_its_underside_and_its_number` in `crates/server`, and "Undo gives a deck its underside…" and "Undo puts back only those…" in `web/console/test`. In Chromium, "Undo puts a fan back on a deck…" in `web/test/console-truth.test.ts`.

## The rest

Their tests are in `web/console/test` and `web/venue/test`.

| What happened | Cause | Now | Test |
|---|---|---|---|
| 3: with the stage picked, a click on a performer was dropped | Any press on a draft was a drag | A press is a click until it strays. Choosing a body lets go of the block | "a click on a picked block…" |
| 4: Undo stuck for good | A block came back under another number, and a refused undoing was always kept | It keeps its number. A moved block is looked for by its shape, and given up if it is gone | "Undo finds a moved block…" |
| 5: a fan who was out still saw the song, a notice, the count and their figure | The world ignored the session's end | It forgets them, and the picture is hidden | "a fan who is out…" |
| 6: with a part down, a hung console said "On time" | Any headline in red was left alone | Only a failed request's words are | "a headline that names a lost part…" |
| 7: a fan called "#1 fan" was not found | It was tried only as an id | It is tried as a name if nobody has that id. Always trying both failed, as an id may be longer than a search for a name | "a name that begins with #…" |
| Two Skips 0.6 s apart dropped two songs, and a double click on Pause resumed | The list runs two seconds ahead of what fans hear, and the buttons follow it | They rest for two seconds, as does the doors' button. An item that is only about to start is not skipped, which covers a second operator | "… acts once for two quick presses…", "Skip does not drop an item…" |
| Those buttons then lost the keyboard's focus | They rested as `disabled` | They rest as `aria-disabled` | "a set list in UTF-16 runs, and Skip…" in `web/test` |
| A set list in UTF-16 was refused, though `operate` took it | The API had a decoder of its own | It uses that of files | The same |
| A reason of 200 characters was refused | `maxlength` does not count bytes | A reason, a ban's message and a topic are checked in bytes before they are sent | "a reason of … letters of two bytes…" |
| A second barrier discarded the first's draft | Nothing checked | It is refused until Apply or Cancel | "a barrier that has not been applied…" |
| Leave showed nothing in an outage | The page spoke only when the venue had | It says "Leaving" | "the player is told: Leaving…" |
| With the control group paused, fans were told to check their network | Any long wait was blamed on it | Not while connections to a gate open | "the player's network is blamed only…" |

**Cost.** Skipping several songs in the console takes a little over two seconds for each. A search that begins with `#` may make a second request.
