# A viewer's token read the world's key (V3)

**Found by** an independent test.

**How it showed.** `GET /notice` with `viewer.token` gave the key that hides players' ids. The test turned a number back into an id with it, and made a stub for the queue.

**Cause.** The route sent the whole cluster state, which gained the key later than the route was written.

**Fix.** The answer has no key, for any token. No command used it. The code names each field of `Admission`, so a new one does not compile until someone has decided about it.
By reading, the other routes have events, positions, loads and links, and no key.

**Left.** The key cannot be replaced. A world whose `viewer.token` has already been stolen stays exposed.

**Test.** `no_page_of_a_monitor_has_the_worlds_key`.

## Three small ones from the same test

| What | Now | Test |
|---|---|---|
| `/challenge` and the API's schema needed no token, against the manual | `/challenge` needs the viewer's. The schema is the public file in this repository, and stays open, as stewards have no token that a director can check alone. The manual lists it | `nothing_that_a_part_is_sent_lets_it_make_a_call` |
| U+202E reached the terminal in a cue or a ban's reason | Both are printed by the rule that names have | `a_bans_reason_cannot_turn_the_text_on_a_terminal_round` |
| A module with an `externref` block got 503 | The sealed module is validated without such types, and is refused as unfit | A case in `rules`' table of unfit modules |

**Cost.** The commands of an earlier release cannot drain or restart a part of this one.
