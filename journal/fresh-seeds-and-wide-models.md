# Fresh seeds and wide models

## Seed 450: a drained gate left with a packet untold

On 20683584 the thousand shows failed with `P6: the intent of body 33 lapsed in tick 408, while its player was heard`. The show is a calm one, in which one of two gates is drained.

| Seconds | |
|---|---|
| 11.96 | The player hangs up on their gate, and turns to a standby that they have just dialled. That is the draining gate |
| 12.004 | Their last packet reaches the gate that they left |
| 12.150 | The draining gate reads their ticket, notes them as heard, and turns them away |
| About 12.155 | It stops, before its next report to the shards |
| 13.609 | The intent ends: 1,605 ms after the last packet that was reported, and 1,459 after the last that was read. The oracle asks for 1,500 |
| 15.157 | A gate next hears the player |

So the intent had to end, and did so 41 ms too soon.

**Wrong guesses.** We suspected [the keep-alives that a partner no longer gets](packets-by-kind.md), and [hedged inputs](hedged-inputs.md). The player had no partner, so neither had a part. Both stay.

**The fix.** A gate is not drained while a packet of a caller, or of a player who has lost their seat, has been in no report. With that alone, on that commit, the show is the same up to 12.155 s, and passes.
It lengthens a drain by up to one report, or by up to four if over 64 are calling, within the same limit of 5 s. A gate that reaches the limit stops as before.
The test is `a_draining_gate_tells_the_shards_whom_it_has_turned_away_before_it_stops`, which fails without it.

## What was run afterwards

All of it on 7f7e7f5e, which has that fix. Nothing failed.

| What | Result |
|---|---|
| The simulator's tests | All 243 passed, counting expected failures |
| `hunt 7270000 7277000`, never run before | All 7,000 passed |
| `hunt mixed 7280000 7283000`, never run before | All 3,000 passed |
| The model checker's largest bounds, now that consensus is a crate | 29 of 30 passed. `wide_three_survive_any_one_restart_and_any_one_delayed_message` was stopped unfinished twice, the second time after 570 s beside other work, with no breach found |
| A switch's vote with five voters | Passed |

10,000 seeds cannot rule out a failure as rare as one in 3,000.
