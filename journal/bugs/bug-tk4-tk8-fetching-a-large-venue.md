# TK4 and TK8: a large venue passed a budget of 0, and each change froze every client

**Who found them.** An independent test, on real processes.

**How it showed.** With 433 kB of terrain, a budget of 0 was sent 112 kbit/s until the venue had come. With 1 MB, one moved barrier stopped a TypeScript client for 466 to 656 ms, and with 3.8 MB for 2.2 s.

**Cause.** Parts were asked for every 60 ms, whatever the budget. Each change read the terrain again, turned it into JavaScript objects, packed those for the view, and indexed it.

**Fix.** At 0 a part is asked for every 600 ms. It does not wait, as a program may be awaiting the venue. The fetch keeps its terrain, with the index, while the bytes are the same. The core then tells TypeScript only the rest, and a `LiveView` keeps its terrain while the tag is the same.

**Tests.** `a_player_who_draws_nothing_fetches_the_venue_at_under_15_kbit_a_second`, `a_change_to_the_venue_does_not_read_its_terrain_again`, and one of the same name in `view.test.ts`.

**Cost.** A hidden page gets a large venue ten times more slowly.

**Left.** The terrain's first arrival still holds up the session for as long. A worker that posts each update to its page still copies the slabs at each change.
