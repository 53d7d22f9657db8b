# H1, H5 and M10: the feed, with a copy of the history empty or away

**Found by** an independent test.

**How it showed.** While a machine with an empty disk refilled its copy, a reader was told to undo real events, or sent to a cursor that was in no history. With one machine down, a new reader got only 503.

**Cause.** A copy fetches its newest files first. Without an opening it took a later generation to begin at tick 0, with no restore behind it, and so disowned true cursors. A new reader waited for all copies, to begin with the longest.

**Fix.** A history knows its restores only from the last place at which an opening is missing, and disowns no cursor for an earlier one. A restore that has a name is known by it, whatever came before. A copy that lacks the live generation's opening does not answer.
That was not all: the case still showed. The refilling copy had also *pruned itself* before its opening came, and its cut recorded that false beginning for good. A copy now makes no cut while an opening is missing that another may give, and the feed doubts a cut in which a later generation begins at tick 0.
A new reader has missed nothing, so most copies are enough.

**Test.** `a_copy_that_lacks_any_of_its_openings_tells_no_reader_to_undo_events_or_to_go_where_history_never_was` tries every subset of five openings. It also found that such a copy could try to read a segment for each of the millions of ticks that a restore skips. `a_copy_makes_no_cut_while_it_awaits_the_opening_of_its_generation` and `a_new_reader_begins_where_the_longest_copy_does`.

**Cost.** A new reader may begin later than a copy that is away would have let them.
