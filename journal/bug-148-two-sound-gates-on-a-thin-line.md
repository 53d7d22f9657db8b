# Bug 148: two sound gates that cannot hear each other pass a low budget (open)

**How it showed.** Found in the simulator, while fixing [bug 105](bug-105-a-late-cue-on-a-thin-line.md), and it was there before. For 2 s a gate and its partners cannot hear each other, and both go on sending to players 200 to 300 ms away.
With two long cues a second, a player was sent up to 113 kbit of 100, 122 of 120 and 150 of 140, and at 100 a few cues were late. With no cues it was up to 105 of 100. Budgets of 160 and 200 held. A gate that is slow gave 100.5 once.
With the cues, one that died, paused or drained gave 100.3 to 101.1 in four shows of 36, and before that fix over 100 in one of nine. In the one that was traced, a new partner's welcomes, which are not billed, made the difference.

**Cause.** Final ticks from both gates and the pongs take 90 kbit, and final ticks do not wait for room. Each gate sends the cues too, as neither knows that the other does. And the partner's first two frames are more than is reserved for them.

**What failed.** One cue to a page while two gates send: 114 kbit. A partner that sends a cue only in the last 800 ms before its tick: 112 kbit, and cues were late after a gate's death again.

**What is left to try.** A client that hears both gates could tell its partner to stop. That is a new message.

**Test.** `a_budget_of_100_kbit_holds_while_sound_gates_cannot_hear_each_other` is expected to fail.

**Review.** Read only. `so_it_does_when_a_gate_dies_pauses_or_drains_amid_long_cues` now looks at up to 90 shows, beginning with the nine that it had, and holds each to the same 100 kbit. `and_at_a_concert_whose_gate_dies_pauses_slows_or_drains` is unchanged.
