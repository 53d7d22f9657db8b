# Bug 229: the feed lost events after a restore from an old backup, or a prune of one copy

**Who found it.** An independent test of the connectors found both. An independent check of clients' records found the first too.

## A cursor of a lost generation

**How it showed.** A store was copied, the world went through two changes, and it was restored from the copy. A reader's cursor then got 503 for good. After the next change it got a 410 whose `next` was the end of the *restored* generation.
A backend that did as told kept the undone events, and never saw those after the restore.

**Cause.** A restore numbers its generation from the store that it reads, so lost generations' numbers come again. The feed placed a cursor by generation first and by tick second, so (3, tick 750) came after (2, tick 6,900).

**Fix.** A cursor lies in the last generation that has begun by both its number and its tick. One of a lost generation thus falls beyond the end of the generation where history forked, and is sent back there.
It rests on a restore jumping past the lost cluster's ticks.

**Test.** `a_cursor_of_any_generation_that_a_restore_has_lost_is_sent_back_to_where_history_forked`.

## Copies that are pruned apart

**How it showed.** With one machine's copy pruned, a new reader began at the cut or at the beginning, by which archive was asked first. With two pruned and the third paused for 3 s, a reader was told 410 of events that still existed.

**Cause.** The director took the first page, and took a majority's gap for the truth. Pruning makes both wrong.

**Fix.** An archive says whether its store is a copy. A gap in copies is told only once every archive has told of one. A pruned copy gives a new reader no page, but says where it begins, and the director asks again from the earliest.

**Tests.** `a_new_reader_begins_where_the_longest_copy_does`, `no_gap_is_told_while_a_copy_that_may_fill_it_is_away`, and `a_pruned_copy_gives_a_new_reader_no_page_but_says_where_it_begins`.

**Cost.** With copies, a reader at a gap, or a new one of a pruned history, gets 503 while an archive is away. Readers who keep up wait for nobody.

## What a test of the fixes found

The first fix took every relative folder for a copy, so under `up` one dead archive stopped new readers of a pruned history. Only a folder on each of several hosts is one now.

Since [a store is held to the device that it was opened on](bug-r2-stores-in-folders.md), the feed answered 503 for good after a share was mounted late or again, as it never opened its store anew. It now does after any failure:
`the_feed_goes_on_once_a_share_that_was_late_is_mounted`.
