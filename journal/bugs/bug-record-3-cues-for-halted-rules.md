# Bug record-3: the docs did not say that halted rules miss cues

**Who found it.** An independent test of the core.

**How it showed.** A module was halted, a `rules.` cue was confirmed, and the module was loaded again 3 s later. It was never given that cue, though `docs/rules.md` named no such exception.

**Cause.** `follow` treats a halted module as none, on purpose: it drops the cues that fall due, unless a module is on its way. The simulator's oracle expects that too. The cue still reaches the players, and is in history.

**Fix.** `docs/rules.md` says so. The behaviour is unchanged, so there is no new test.

**Why they do not wait.** A halt lasts until an operator acts, while the set list and performers go on giving cues. Those that wait are in the checkpoint that every part is sent, so they need a bound, and a halted module cannot be called to keep to it.
Some would be lost anyway. The rest would start and end, one a tick, games whose time has passed, in a module that may be another. Cues that fall due after the load do wait for it.
