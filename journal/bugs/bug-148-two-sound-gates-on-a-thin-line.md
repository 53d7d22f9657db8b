# Bug 148: two sound gates that cannot hear each other pass a low budget (partly open)

**How it showed.** Found in the simulator, while fixing [bug 105](bug-105-a-late-cue-on-a-thin-line.md), and it was there before. For 2 s a gate and its partners cannot hear each other, and both go on sending to players 200 to 300 ms away.
With two long cues a second, a player was sent up to 113 kbit of 100, 122 of 120 and 150 of 140, and at 100 a few cues were late. With no cues it was up to 105 of 100. Budgets of 160 and 200 held. A gate that is slow gave 100.5 once.
With the cues, one that died, paused or drained gave 100.3 to 101.1 in four shows of 36, and before that fix over 100 in one of nine. In the one that was traced, a new partner's welcomes, which are not billed, made the difference.

**Cause.** Final ticks from both gates and the pongs take 90 kbit, and final ticks do not wait for room. Each gate sends the cues too, as neither knows that the other does. And the partner's first two frames are more than is reserved for them.

**What failed.** One cue to a page while two gates send: 114 kbit. A partner that sends a cue only in the last 800 ms before its tick: 112 kbit, and cues were late after a gate's death again.

**What is left to try.** A client that hears both gates could tell its partner to stop. That is a new message.

**Test.** `a_budget_of_100_kbit_holds_while_sound_gates_cannot_hear_each_other` is expected to fail.

**Review.** Read only. `a_budget_of_100_kbit_holds_when_a_gate_dies_pauses_or_drains_amid_long_cues` now looks at up to 90 shows, beginning with the nine that it had, and holds each to the same 100 kbit. `a_budget_of_100_kbit_holds_at_a_concert_whose_gate_dies_pauses_slows_or_drains` is unchanged.

**From 140 kbit up.** A wider look found 150 and 160 passed too, with 162 and 163. Both gates now send three ticks at a time under 180 kbit, where it was 140, and a partner holds its cues back for 600 ms there too. Without that it was still 143 of 140.
Those budgets hold: `those_of_140_kbit_and_more_hold_while_sound_gates_cannot_hear_each_other`. Bug 105's test of a partner that becomes the gate needs one that sends cues as it steps in, so its player now has 180 kbit. At 150 and 100 it first waits out the 600 ms.
Once the seeds were dealt anew, 180 was passed too, with 183. So from 180 to 200 a gate now also leaves up to 1,100 bytes for replies while two gates send.

**A death, a pause or a drain.** With newer clients 12 shows of 36 passed 100 kbit, by up to 2.4%. Under 180 kbit a gate now counts 200 bytes as the player dials a new partner and as they reach it, and leaves 2,500 for the greetings of a move, where it left 1,900.
Of 90 shows four then passed it, all drains, by up to 2.6%, and six had one late cue each. Before, one of 36 had two. `a_budget_of_100_kbit_holds_when_a_gate_dies_or_pauses_amid_long_cues` plays four of those that had passed it.

**Cost.** From 140 to 180 kbit, while two gates send, final ticks are up to 33 ms older and provisional state comes two or three times a second. Under 180 there is less of it for 3 s after `Move`, and for a newcomer's first 1.5 s.

**What failed, this time.** Four ticks at a time held 100 kbit with no cues (98), but not with them (109 to 115), and made ticks up to 446 ms old, against a guard of 450. In the second that was traced, the partner sent a page of 950 bytes, for which it is billed evenly,
with cues that the player's own gate had just sent. A new message from the client would take a round trip to stop it, and the budget is passed in the first second too.

Leaving 800 bytes for replies and 3,000 for greetings, with cues that press from 1.27 s, had no late cue in 27 shows at 100 kbit, and a fullest second of 100.0. But one final tick came after 517 ms, so it was not kept.
The simulator's passing tests at 100 kbit therefore have little margin: a change that deals their seeds anew can make one meet this bug.

**What is left,** each with an expected failure in the simulator's `tests/gates.rs`: a cut at 100 kbit with cues and without, at 120, and its late cues; a drain at 100; and a late cue after a failure.

**Review of those.** Read only, but for bug 105's test, which fails without its fix at each of its three budgets. No passing test's limit was changed. `a_budget_of_100_kbit_holds_when_a_gate_dies_pauses_or_drains_amid_long_cues`, which is expected to fail, now looks at up to 270 shows.

**A player who is slow to move** could pass 100 kbit in a drain with no cues at all. That is [mended](../when-bytes-count.md#a-drain-at-100-kbit).

**Since [one bucket](../one-bucket.md).** A budget of 120 kbit holds in a cut, and so does one of 100 with no cues. In a cut amid long cues, 100 is still passed, by up to 9%: final ticks from two gates take all of it, and may overdraw it. Cues are then late.

**Since [less cover and fewer copies](../needless-cover.md),** no cue is late in 144 shows with a cut, or in the 270 with a death, a pause or a drain. Both expected failures are now tests, and the second shares its shows with the budget's.
We did not trace which change did it, and a build a few commits earlier still had late cues in a cut, so they may only be rare. The budget is still passed in a cut, by 0.8% in the first show found. Its first two seeds no longer show that, so its test looks at up to 24.

**Since [a partner's name is not repeated to one who has it](../slack-under-the-ceiling.md#low-budgets-dealt-anew),** the budget holds in those 24 shows too, and that expected failure is a test. It may only be rarer.

**It is only rarer.** Of 96 further shows, with the cut at the same moments, three passed the budget, by up to 4.2%, and another had one late cue.
So whether the first 24 show it is a toss of a coin at each deal, and their test is an expected failure again, which goes on through 240 more shows until one does. No test shows the late cue, as it would take hundreds of shows to be sure of one.

**The large overruns** were [a replaced partner for which no room was left](bug-room-for-a-replaced-partner.md). About one show in twenty still passes the budget, by up to 9%.

**Four more causes** were traced and mended: see [a budget that held by luck](../a-budget-that-held-by-luck.md), which also says what is left.
