# Bug 205: a director on a machine that loses packets kept taking the lead, and ticks were late

What this page leaves open was mended by [one failure detector](../one-failure-detector.md), which replaced the fix below.

**How it showed.** Found by a check of the core. The kernel dropped 15 to 30% of the packets that came to one machine of three. The lead among the directors changed 4 to 19 times in 25 s.
Players at the sound machines got 1 to 9% of their ticks after 400 ms, and some after 500, for as long as the fault lasted. With that machine's director killed first, none was late.

**Cause.** One retransmission silences one TCP link for 200 ms or more. The director took its own deafness for the leader's silence, and then, as leader, for that of sound sim nodes, whose lanes it dropped.
It went on hearing the log, through the replica on its own machine, so it never doubted itself.

**Fix.** A director notices that its own line is poor (`director/hearing.rs`): within 2 s, its links from both other directors have each been silent for 140 ms, and then brought heartbeats in a bunch.
A sender that is dead, paused or cut off sends no bunch, and a pause of its own is left out. For the next 10 s it says that it is not fit, so if it leads, a fit standby takes over.
It asks to lead only once it has heard neither the leader nor a fit standby for 1.5 s. No message has changed, and a director with a sound line acts as before.

**Tests.** `a_director_on_a_machine_that_loses_packets_leaves_the_lead_to_the_others`, with the simulator's new harm `Retransmit`. Without the fix the lossy director kept the lead.
`a_director_that_hears_poorly_leads_once_no_other_is_left` guards the other side. On real processes, with 30% lost inwards at each machine in turn, for 25 s and about 695 ticks each:

| | Late ticks, from 2 s after the onset | Changes of lead seen | Lanes started afresh |
|---|---|---|---|
| Before | 32, 46, 64 | 7, 11, 12 | 57, 38, 41 |
| After | 0, 45, 0 | 0, 1, 1 | 11, 12, 10 |

The 45 were in the first 6 s: see below. No tick was late with 20% lost inwards, or 15% both ways, in one spell each.

**Cost.** If the leader dies while every standby that is left hears poorly, it is replaced after 1.5 s, not 0.2 to 0.3. One that hears poorly also leaves it to a fit standby whose requests do not reach the log, for up to 10 s after the leader fell silent.

**What failed.** At first each link that had been held up counted for 30 s. When the loss moved from one machine to the next, sound directors then blamed their own lines, and the lead changed as often as before.
To ask the third director whether it hears the leader was considered, and not built: both links are often silent at once, and a lossy leader would stay.

**Still open.** A director that leads when its machine begins to lose packets takes 0.6 to 2.3 s to give way, and may drop sound lanes meanwhile. In 2 of 19 such spells ticks were late until 4 and 6 s after the onset, the worst final at 921 ms.
Both came 3 s after a spell at another machine. To hear the sim nodes' links too would be quicker, and was not tried.
The expected failure is `the_onset_of_loss_at_the_leading_directors_machine_costs_no_late_tick`. In virtual time 9 shows of 24 had late ticks, but were over them within 2 s. Since then one show has had one 2.5 s after the onset, which the test counts too.

**Review,** on real processes. With 30% lost inwards at each machine in turn, none of 2,080 ticks was late from 2 s after the onset, and the directors' lead changed twice.
To make every director doubt its line, all links between machines were stalled for 300 ms. The leader, or its machine, was killed or paused 4 s later, and no tick was late in four rounds. Whether they did doubt it was not seen.
The new tests were not run again without the fix.

**A cut between two directors.** If the leader and one standby cannot hear each other, and all else is sound, they pass the lead back and forth: in virtual time 200 to 290 times in 10 s. That is not mended, but we found no promise that it breaks.
In 16 such shows no tick was late and no door was shut. In 16 more, an owner, a whole lot or a gate was killed during the cut, or a lot's understudies were paused, and that cost what it does with no cut. It was not tried on real processes.
