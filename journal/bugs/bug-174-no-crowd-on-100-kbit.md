# Bug 174: on a budget of 100 kbit a player was sent none of the whole crowd

**How it showed.** Found by a check of the clients. Over a WebSocket, among 9 or 40 bodies, five of five players had no slice, though they were sent only 35 to 49 kbit/s. e83258b sent them all.

**Cause.** On a narrow line the whole crowd leaves room for the next second's frames. Those were taken to be a dense crowd's, of 80 kbit/s. With what is reserved for a partner and a stream, that is more than the whole budget.

**Fix.** It leaves a quarter more than the player's own frames have lately taken, and no more than before.

**Test.** `the_lowest_budget_on_a_stream_has_room_for_the_whole_of_a_small_crowd`.

**Cost.** When such a player's frames suddenly grow, provisional state may be short of room for up to a second. The ceiling and final ticks have their own accounts.

**Review.** The script that showed it now passes on real processes: five of five players on 100 to 150 kbit had all 30 slices. Amid 260 moving bodies, through drains and deaths of gates, budgets of 100 held, at 89 kbit or less.
