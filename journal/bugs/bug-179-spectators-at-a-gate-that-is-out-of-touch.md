# Bug 179: spectators stayed at a gate that heard no final ticks

**How it showed.** Found by a check of the clients. A gate lost its links to the directors, and kept the rest. Six of six spectators were still there 16 s later. They drew none of the whole crowd, and `exact` said `NotFinalYet` of final ticks.

**Cause.** The gate went on sending provisional frames. Players leave such a gate because their partner covers for it. A spectator has no partner, and is sent no final scenes whose absence they could notice.

**Fix.** A gate whose newest final tick is a second old sends its spectators `Move`. So does one that has never heard of a final tick. Clients change only to a gate that says `Ready`, which it does only while it hears final ticks.

**Test.** `a_gate_that_hears_no_final_ticks_sends_its_spectators_on_though_it_hears_no_other_gate`. It was not run without the fix.

**Cost.** A spectator who comes to a gate before its first final tick changes gate once. So does every spectator after the whole venue has waited for 0.7 s.

**What failed.** At first it did so only if it knew of a steady gate. A check cut it from the other gates too, and its spectators stayed.

**Review.** Of the first form: the script that showed it passes. A gate with spectators alone sends them on, once each, and in a cluster of one gate they stay. At a cold start they come back, and change gate at most once more.
One gap was found: a gate that is cut from the other gates as well as the directors knows of no steady one, and kept six of six spectators.
Spectators of an empty venue, and everyone in a venue-wide wait, were seen to change gate every 0.6 s. They do so without this fix too (bug 187). The change was read, and its test was not run.
With the gap mended, that case passes. After a venue-wide wait spectators change gate once more, as the cost says, and then stay; so they do in an empty venue and with one gate.

**Until they have moved,** such a gate still said `NotFinalYet` of final ticks, to players too. It now says `TryAgain` if a partner has heard of that tick, and of three more than it has itself: `a_gate_that_hears_of_no_final_ticks_does_not_deny_those_that_its_partners_have_heard_of`.

**A gate that hears nobody.** A check of the clients found that one which is cut from its partners too, or wakes from a pause, still denied ticks that its partners had sent. It now says `TryAgain` of a tick whose window has closed,
unless it has heard a partner since then, and in the last 75 ms. It does not say so of every overdue tick: that would hide a late venue from the audit. `a_gate_that_hears_no_partner_does_not_deny_a_tick_that_may_be_final` failed without the fix.
On real processes the check's cut and pauses then drew 14 and 8 `TryAgain`, and no `NotFinalYet`. The cost is that a question in the few milliseconds between a window's close and its tick's announcement may get `TryAgain`.

**Review of that.** On real processes the check's cut and pauses drew no `NotFinalYet`. Nor did two cuts and ten pauses while players asked for every tick as it came. The test fails without the fix.
But a gate that was cut from everything except the other gates still denied the first two ticks that it had missed, in three runs of three: it believes a partner only once that is three ticks ahead.

**Review of that.** A check found that a gate which still hears its partners denied the first two ticks of a cut. One tick that a partner has heard of is now enough: `a_gate_that_hears_of_no_final_ticks_does_not_deny_even_the_first_that_its_partners_have_heard_of` failed without that. The check's script then drew no `NotFinalYet` in two cuts, and with no fault all 421 were `Found`.
So the audit no longer learns by `AskExact` that one gate alone has heard of a tick late.

**A fourth way in.** After a restart of everything, gates denied ticks that players had been sent as final, until the first new announcement. A gate with no announcement took the latest for 0, and its partners knew no better.

Each earlier fix had listed one more reason for doubt, and denied otherwise. The rule is now the other way round (`gate::lookups::vigil`): a gate denies a tick whose window has closed only if it has
watched without a break since before that, hearing every gate with which it has players in common. It never denies one from before the present schedule.

| Option | Why not |
|---|---|
| `TryAgain` until the first announcement | By reading: after a restart ticks are announced again from the kept checkpoint, so the later ones would still be denied |
| `TryAgain` for every tick whose window has closed | Simplest, but the audit could no longer prove that a tick was late |
| Ask every director at each question | New messages, and a director that has restarted knows no more than a gate |

**Cost.** While one partner is silent, a gate says `TryAgain` of late ticks, where hearing any partner used to be enough. The audit then has only its 500 ms check for that gate.
**Left.** A partner's word takes time. If its link to this gate fails just as it sends a tick that this gate has not heard of, this gate can deny that tick for up to 75 ms.

**Review of that.** The first script drew no `NotFinalYet` in 11 rounds: with the directors or the shards 2 s late, after `upgrade`, and with every gate restarted.
The audit's `final-is-not-denied` also starts the sim nodes late.

**The rule that closed it.** Silence proves nothing, however short, so `Vigil` is gone. A gate denies only a tick whose window is open, and says `TryAgain` of any other that it has not heard of.
The objection had been the audit. But its players ask within the rate limit, so a prompt `TryAgain`, from a gate that has answered about no tick as late, shows that the gate had not heard.
That is stricter than before in two ways: it counts a gate that alone hears late, and one whose partner is silent. A reply that takes over 400 ms is not counted, as it may be a node's silence.

An open window is a claim about the clock. So a gate that heard of its latest tick before that tick's window had closed, by its own clock, denies nothing.
No rule in a gate can cover a clock that has just stood still with it, or a reply that is overtaken by the tick. Clients therefore treat a denial of a tick that they have been sent as `TryAgain`, which needs no clock.
`a_gate_that_hears_no_partner_does_not_deny_a_tick_that_may_be_final`, whose case of a partner that is heard was turned round, and `a_gate_that_has_heard_of_a_tick_before_its_window_closed_distrusts_its_clock` failed without the fix.

| Option | Why not |
|---|---|
| Hold the question until every partner has echoed a later heartbeat | New state and messages, and a gate that is nobody's partner can have sent the tick |
| A sixth finding, for "not heard of" | It breaks programs that match on the five, and tells a player no more than `TryAgain` |
