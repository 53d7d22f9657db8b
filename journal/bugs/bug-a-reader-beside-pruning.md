# M9 and R9: `replay` and `restore` called a sound store damaged

**Found by** an independent test.

**How it showed.** If the archives pruned while one of them read, it said that the history had a hole.

**Cause.** Both listed the store once, and took any missing file for a lost one.

**Fix.** Each notes where history began when it opened the store. A file that is missing from before an opening, once that beginning has moved, is no hole. The command then starts again, up to twice, and after that says that history was pruned meanwhile.
A `restore` that is run again also accepts what its first run had copied from before the new cut.

**Test.** `a_reader_who_is_overtaken_by_a_prune_is_told_so_and_of_no_hole`.

**Cost.** One more listing of the store.
