# Bug 245 (open): a friend whose id has 20 digits and begins with 173 cannot be named by id

**Who found it.** An independent test of the connectors.

**How it showed.** For the id `17300000000000000005`, `follow` told body 0 though the player was inside, and `beside` landed over 20 m away. One random 64-bit id in 184 is such.

**Cause.** Both take an id or a number in one field. Numbers that are made from ids lie in that range, so an id there is given another number, and its digits may mean two players. They are taken for the number.

**Not fixed.** To take them for the id would break every friend who is named by number in a world of UUIDs. The fix is to look for both, which needs a second friend in a join and in `Follow`, or a claim that takes only ids.
Meanwhile `numberOf` gives a number that works.

**Test.** `an_id_that_looks_like_a_hashed_number_means_the_same_player_in_beside`, which is expected to fail.
