# Bug 179: spectators stayed at a gate that heard no final ticks

**How it showed.** Found by a tester of the clients. A gate lost its links to the directors, and kept the rest. Six of six spectators were still there 16 s later. They drew none of the whole crowd, and `exact` said `NotFinalYet` of final ticks.

**Cause.** The gate went on sending provisional frames. Players leave such a gate because their partner covers for it. A spectator has no partner, and is sent no final scenes whose absence they could notice.

**Fix.** A gate whose newest final tick is a second old sends its spectators `Move`. So does one that has never heard of a final tick. Clients change only to a gate that says `Ready`, which it does only while it hears final ticks.

**Test.** `a_gate_that_hears_no_final_ticks_sends_its_spectators_on_though_it_hears_no_other_gate`. It was not run without the fix.

**Cost.** A spectator who comes to a gate before its first final tick changes gate once. So does every spectator after the whole venue has waited for 0.7 s.

**What failed.** At first it did so only if it knew of a steady gate. A tester cut it from the other gates too, and its spectators stayed.

**Review.** Of the first form: the script that showed it passes. A gate with spectators alone sends them on, once each, and in a cluster of one gate they stay. At a cold start they come back, and change gate at most once more.
One gap was found: a gate that is cut from the other gates as well as the directors knows of no steady one, and kept six of six spectators.
Spectators of an empty venue, and everyone in a venue-wide wait, were seen to change gate every 0.6 s. They do so without this fix too (bug 187). The change was read, and its test was not run.
With the gap mended, that case passes. After a venue-wide wait spectators change gate once more, as the cost says, and then stay; so they do in an empty venue and with one gate.

**Until they have moved,** such a gate still said `NotFinalYet` of final ticks, to players too. It now says `TryAgain` if a partner has heard of that tick, and of three more than it has itself: `a_gate_that_hears_of_no_final_ticks_does_not_deny_those_that_its_partners_have_heard_of`.

**A gate that hears nobody.** A tester of the clients found that one which is cut from its partners too, or wakes from a pause, still denied ticks that its partners had sent. It now says `TryAgain` of a tick whose window has closed,
unless it has heard a partner since then, and in the last 75 ms. It does not say so of every overdue tick: that would hide a late venue from the audit. `nor_does_one_that_hears_no_partner_deny_a_tick_that_may_be_final` failed without the fix.
On real processes the tester's cut and pauses then drew 14 and 8 `TryAgain`, and no `NotFinalYet`. The cost is that a question in the few milliseconds between a window's close and its tick's announcement may get `TryAgain`.

**Review of that.** On real processes the tester's cut and pauses drew no `NotFinalYet`. Nor did two cuts and ten pauses while players asked for every tick as it came. The test fails without the fix.
But a gate that was cut from everything except the other gates still denied the first two ticks that it had missed, in three runs of three: it believes a partner only once that is three ticks ahead.

**Review of that.** A tester found that a gate which still hears its partners denied the first two ticks of a cut. One tick that a partner has heard of is now enough: `not_even_the_first_of_them` failed without that. The tester's script then drew no `NotFinalYet` in two cuts, and with no fault all 421 were `Found`.
So the audit no longer learns by `AskExact` that one gate alone has heard of a tick late.
