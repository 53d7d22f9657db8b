# When bytes count

## The problem

Two simulator tests failed after unrelated changes had dealt their shows anew. A trace of one player's packets showed an older weakness behind each.
Both were about *when* in the last second the gate's account puts bytes.

## A stall, and then the partner's

A gate woke from 600 ms and billed all that its partner had sent meanwhile as of that moment, so it stayed on the account for a whole second more. For 750 ms it also billed
a whole packet a tick, in case the partner was standing in with the whole crowd. The account was full when the player had been sent about half of their budget, and the gate
sent no final tick for 300 ms. The partner would have hidden that, but it stalled just then.

| Option | The failing show's oldest final tick | Over 150 seeds |
|---|---|---|
| Before | 550 ms | 550 ms |
| Hold back room for the guess about standing in | 451 ms | not run |
| **Count the stall's ticks from when they were sent** | 383 ms | 408 ms |
| Both | 376 ms | 408 ms |

I guessed that both were needed. But with the room held back, players left their gate in a test of standing in, and it gained nothing over 150 seeds.

## A drain at 100 kbit

A far newcomer took a second to move. The old gate sent little for 500 ms, and spent what it had saved in the next 500. Then both gates sent final ticks for a round trip.
A move can begin at any moment, so savings from the start of the last second are gone by the time that they are needed. Under 180 kbit, a player who has been asked to move is now
sent a whole frame only if two gates could go on from it.

| Over 60 seeds | Fullest second, kbit | Late final ticks | Longest without own state |
|---|---|---|---|
| Before | 100.9 | 0 | 504 ms |
| That rule | 96.5 | 1 | 570 ms |
| **And the new gate goes back a frame's worth of ticks** | 95.8 | 0 | 570 ms |

The late tick was a third weakness. What a gate says that it has sent leaves out players who wait for a frame of several ticks. A partner that covers allows for that, but one that takes over went back only one tick.

The cost: at 100 kbit, a player who is slow to move gets their own provisional state about twice a second until they have.

## A long cue behind a silent partner

At 100 kbit one cue came three ticks late. I suspected the two rules for a drain, but it was late with either turned off, and the gate had it 2 s early. The player's own gate was sound, and their
partner had paused. A silent partner is billed for final ticks and cues just in case, and final ticks took the room as it came free, so the cue waited 1.8 s.
But if the player still lacks a cue, the partner is not sending cues. So under 180 kbit a long cue that is unsent 400 ms before its tick now goes on the partner's bill, at most once a second.

| Deaths, pauses and drains at 100 kbit | Late cues, seeds 0 to 89 | Seeds 90 to 179 | Shows over 100 kbit |
|---|---|---|---|
| Before | 6 | 3 | 2, up to 100.8 |
| Any cue, from any gate, whatever the room | 1 | not run | the same 2 |
| **A long cue, on the partner's bill** | 2 | 1 | the same 2 |

The wider rule was not kept, because nothing in the account pays for it. No final tick was late in any of these shows. The three cues that are still late were not traced, and two are in shows that had none before.
They stay with [bug 148](bugs/bug-148-two-sound-gates-on-a-thin-line.md).
