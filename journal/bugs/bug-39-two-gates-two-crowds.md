# Bug 39: two gates showed the whole crowd differently

**How it showed.** In a lively crowd, two gates differed in 217 of 900 showings, long after the later had started. Two districts of one gate differed too.

**Cause.** Each chain of showings grew or shrank its cells by the length of its own last deltas. That is feedback with a memory of all that the chain had sent.

**Fix.** The level is now a function of final state alone (`crowd::level` in `crates/wire`). If the slice's speeds over the last 20 ticks show that it must fit, it is the usual one. Otherwise
a trial delta is coded at the usual level, from the slice's places one and two seconds before, and its length picks one of eleven levels. All districts take that of the liveliest. A gate that
lacks one of those ticks sends no showing, and does not guess.

**What failed.** The directors could announce a level, but they see only sums over single ticks, and how well moves can be predicted shows only over seconds.

**Tests.** `gate::tests::crowd_levels`.

**Cost.** None of the protocol. The rest applies only to a crowd that is both large and lively, from about 17,000 who run or 24,000 who walk. There coding takes twice as long. A gate that starts
has its first showings 1.3 s later, and a tick that it misses costs one slice three showings, not one. Above 48,000 a calm district gets the larger cells of a lively one.

**Review.** Read only: the level depends on nothing but the views of four ticks, also while districts merge. The new vectors had lost the one delta
between two showings of the same coarse level, so such a pair was added.
