# Bug 245: a friend whose id has 20 digits and begins with 173 could not be named by id

**Who found it.** An independent test of the connectors.

**How it showed.** For the id `17300000000000000005`, `follow` told body 0 though the player was inside, and `beside` landed over 20 m away. One random 64-bit id in 184 is such.

**Cause.** Both took an id or a number in one field. Numbers that are made from ids lie in that range, so an id there is given another number, and its digits may mean two players. They were taken for the number.

**What failed.** The first fix looked for both, the number first. So whom the digits meant depended on who was inside. Where people choose their own ids, one could take the digits of another's number, and got that player's friends while she was away. While she was in, she got his.

**Fix.** No field means both. `beside` and text in `follow` are ids, as they were in d39c311a, where they spelt the friend's `sub`. A number goes in the new claim `beside_number`, or in a `bigint`. The search by turns is gone from the gate and the client.

**Not chosen.** To keep digits for numbers, and give ids the new claim: a service of d39c311a that names a friend by their `sub` would then miss one random id in 184. A mark such as `#` before a number: any text may be an id.

**Cost.** A login service must sign the page's `beside` as `beside_number`, unless every id is its own number. In d39c311a all were, so only those of 20 digits that begin with 173 need the step.

**Tests.** `an_id_that_spells_anothers_number_is_told_from_it_by_the_claim`. On real processes, `a_friend_whose_id_looks_like_a_number_is_found_by_either`, and "text is an id and a bigint is a number…" in `web/test/ids.test.ts`.
