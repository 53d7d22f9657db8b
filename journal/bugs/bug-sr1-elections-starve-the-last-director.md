# SR1: elections kept the last director, or the last archive, from ever being believed

**Who found it.** An independent test, on real processes.

**How it showed.** Two directors were dead, and the control group's leader stalled for 0.15 s about every 3 s. No checkpoint was logged, and after a minute the venue stopped. With two archives dead, history stopped after 32 s.

**Cause.** One part's word counts alone once [the others have been asked for 5 s in vain](../what-a-stolen-key-can-still-do.md). Each leader counted from 0.

**The same mistake elsewhere.** We read the control leader's other waits. It passes over someone who has vanished from the head of the queue only after leading for 9 s, so such elections would have shut the doors for good.

**Fix.** While a leader is waiting to give up on anyone, it tells its followers ten times a second how far it has got (`control::notes`). A successor goes on from notes that are under 2 s old.
It first asks by itself, 150 ms for a second word and 700 ms for a hello, as the note that someone is back may have been lost.

| Other options | Why not |
|---|---|
| Log it, [as absences are](bug-each-leader-counted-absence-afresh.md) | Exact, but it changes two stored types for what matters for seconds |
| Followers ask too | Proposals go only to the leader, and three would ask where one does |
| A young leader gives up sooner while elections are frequent | Those further back in the queue say hello only every 3 s, and would lose their turns |

**Tests.** `the_last_director_or_archive_is_believed_after_five_seconds_though_no_leader_lasts_so_long`, `a_new_leader_asks_for_a_second_word_itself_whatever_it_has_inherited`, `one_who_has_vanished_is_passed_over_and_nobody_else_though_no_leader_lasts_over_a_few_seconds`.

**Rerun.** With 28 leaders in 85 s, the show went on with one director, and the store stayed within 272 ticks with one archive.

**Cost.** No message while nobody is silent. If a part comes back in the last 100 ms of a term, after 5 s of silence, the next leader waits only 150 ms for its word.

**Left.** While no leader lasts 9 s, someone who says hello at the head of the queue, and is never ready, is not passed over. `one_who_is_never_ready_is_passed_over_though_no_leader_lasts_over_a_few_seconds` is expected to fail.
