# Bug 233: `QueueFull` from an empty queue, and places given in an outage (partly open)

**Who found it.** An independent check of clients' records.

**How it showed.** With `longest = 5`, five queued and went away. The API then said that nobody waited, and a newcomer was turned away as `QueueFull`. So was a ticket of the highest priority, whose place would have been 1.

**Cause.** The limit counted entries, with those who are passed over but keep their turn for five minutes. It was there to bound memory.

**Fix.** It counts those ahead of the newcomer. Entries have a bound of their own, of twice as many.

**Test.** `only_one_whose_place_would_be_beyond_the_longest_is_turned_away`.

**Cost.** The control group may hold twice as many entries.

## Still open

Eight players came 1.5 s apart while the control group had no majority, and were let in as 3 7 4 6 0 1 2 5. A gate with no lease keeps no time of a first hello, clients change gate meanwhile, and the log believes a gate only about the last 10 s.
A cure needs a gate to sign that time, for the client to show again. It has not been tried. `those_who_come_in_an_outage_keep_their_order` is expected to fail; it shows only the log's part.
