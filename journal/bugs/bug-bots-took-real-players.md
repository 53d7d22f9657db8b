# Bots took over real players (U9)

**Found by** an independent test.

**How it showed.** Ten bots were brought into a venue. The real player with the id 7 ended with `Replaced`, and a bot drove her body.

**Cause.** Bots' numbers, from 1, were their ids.

**Fix.** A bot's id is its number plus 18,000,000,000,000,000,000: above any signed 64-bit id, and above the hashed numbers. Tickets, friends, bans and the check of bans use that. Records keep the small numbers, which index their tables.
Text ids like the probe's were not chosen: the log knows those by a keyed hash, which each process of bots would have to ask for before it could follow a friend.

**Test.** `no_bot_has_an_id_that_a_database_could_give_a_real_player`.

**Cost.** A script that names a bot by its id must add that number.
