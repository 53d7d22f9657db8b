# Bug N5: after a sliver of a zone, the venue could not be edited and a restored world did not start

**Who found it.** An independent test of the core.

**How it showed.** A zone of `[10, 10, 10.000001, 20]` was confirmed. What `GET /venue` then gave was refused by `PUT`, and `restore` wrote a `cluster.toml` that `up` could not read.

**Cause.** The reader checked numbers as they were typed, and the writer wrote them as they had been rounded. So the rectangle came back empty. A block's height, its underside and its least thickness had the same gap.

**Fix.** Whatever can be read is now written so that it is read again: of two lengths that were rounded to one, the first is written a quarter of a unit lower. Thickness is judged after rounding.

**Not chosen.** Refusing slivers. A world that has one in its log would have stayed as it was, and one that has it in `cluster.toml` would no longer start.

**Test.** `whatever_is_read_is_written_so_that_it_is_read_again_however_thin_it_is`.

**Cost.** None.
