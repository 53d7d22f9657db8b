# Z1 to Z3, Z12, Z14 and Z15: the page says what is not so, or hides its own controls

An independent test found these in Chromium, on `quayside demo` with 60 bots.

## The team and the vote (Z1, Z12)

**How it showed.** After a new name the page said "You are Pink" while Blue got the points. A vote was not marked, a second press was ignored in silence, and a closed vote still asked for votes.

**Cause.** The page guessed the team from the body's number, and knew nothing of the vote. The rules keep both in the player's memo, which outlasts a body.

**Fix.** `play/standing.ts` reads the memo with `exact`: once for each body, and after each vote as of the tick that heard it. The badge would have cost nothing, but it shows the team only while glow sticks are on.
The memo does not say which song was chosen, so after a reload the page says that the vote is counted, and marks none.

## Leave (Z2, Z3)

**How it showed.** Leave during "Joining", after a reload, said "Not in the venue" while the body stood for 90 s. Leave during "Asking the venue…" was followed by a reload, and the fan played on.

**Cause.** A body outlasts its page, and only the session that holds it can take it out. The page knew of its own session alone.

**Fix.** A page notes in the browser that it has a body. If the next one finds that note, Leave takes the body over first. Leave during a change of name stops the change if its ticket has yet to come, and otherwise tells the next page to leave as it opens.
Having the changing client leave would have missed a press during the reload itself. In a browser that refuses storage each page is another player, so there is no earlier body that it could take out.

## Small screens (Z14, Z15)

**How it showed.** Jump and Shove lay on the name's form at 375 by 553, and the vote lay on the header at 667 by 331.

**Cause and fix.** Four groups were each fixed to the screen at guessed offsets. They are now cells of one grid, which cannot overlap. Notices that do not fit scroll.

## Small ones

A surfer who is let down is told so. Somebody who leaves the queue in an outage is no longer told that the venue will take them out. The invitation's field says why it is empty. Space presses a button that the keyboard has chosen.
How often a thin crowd can hold a surfer is the physics', and is unchanged.

## Tests

`web/test/games.test.ts`, `web/test/visiting.test.ts`, and `standing`, `status` and `surf` in `web/venue/test`.

## Cost

While the demo's match or vote is in use, each player asks a gate for one exact state, and one more for each vote. Round buttons are 52 px, not 66, on screens up to 700 px high.
