# Bug N4: resuming a set list undid what the operator had done before the pause

**Who found it.** An independent test of the core.

**How it showed.** The operator replaced one of a running list's cues, and ended another. A pause left both alone, but the resume gave the list's again.

**Cause.** A resume gave all that the list would hold, and not only what the pause had ended.

**Fix.** The pause notes in the playhead which topics others had taken, and the resume leaves those out. A cue that is given during the pause is still replaced, as in [bug 135](bug-135-a-set-list-ends-anothers-cue.md). Entries of earlier formats note none, and so keep their cues.

**Not chosen.** Looking at the cue sheet on resuming. It forgets a cue that has ended, and a pause may be long.

**Test.** `a_set_list_that_is_paused_and_resumed_does_not_take_back_a_topic_that_another_has_taken`.

**Cost.** A field in the playhead, which history has too.
