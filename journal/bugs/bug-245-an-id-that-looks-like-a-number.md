# Bug 245: a friend whose id has 20 digits and begins with 173 could not be named by id

**Who found it.** An independent test of the connectors.

**How it showed.** For the id `17300000000000000005`, `follow` told body 0 though the player was inside, and `beside` landed over 20 m away. One random 64-bit id in 184 is such.

**Cause.** Both take an id or a number in one field. Numbers that are made from ids lie in that range, so an id there is given another number, and its digits may mean two players. They were taken for the number.

**Fix.** Both are looked for, the number first. For `beside` the gate asks the control group about the two at once. TypeScript's `follow` tries them by turns until one is inside, so `Follow` is as it was.
The other SDKs, a `bigint` and the page name only numbers.

**Rejected.** To take the digits for the id, or to give numbers a claim of their own: either breaks every friend who is named by number in a world of UUIDs.

**Cost.** Such text takes a look-up, and a friend who comes later is found within 6 s and not 3. Where people choose their own ids, one can take the digits of another's number, and is then meant by that text while the other is outside.

**Tests.** `an_id_that_looks_like_a_hashed_number_means_the_same_player_in_beside`. On real processes, `a_friend_whose_id_looks_like_a_number_is_found_by_either`, and one in `web/test/ids.test.ts`.
