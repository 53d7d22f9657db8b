# Checking a run

A full house makes 200 million inputs and 360 million body states. The check has to hold all of them against what
the players were told, in a minute or two, and it has to be possible to believe it. [docs/checking.md](../docs/checking.md)
has the rules; this is why they are so.

## One walk

The replay steps the whole crowd, uncut, on one thread, so that it shares no cutting with the cluster that it checks.
Everything else (inputs, islands, overlap, views) looks at its ticks in batches on other threads. We could have replayed
the stretches between archived checkpoints side by side, but islands' ages and the lots run through the whole show, and
one thread is enough. On a made-up show of 40,000 bodies, half of them pressing in the pit, with an input each in every
tick (480 ticks, on a 32-core computer at a load of 75):

| | Times real time |
|---|---|
| Replay, uncut (twice) | 5.0, 3.9 |
| Replay in 8 pieces on several threads | 4.3 |
| Replay in 37 pieces | 3.2 |
| The whole check | 2.9, which would be about 100 s for 9,000 ticks |

We guessed that pieces on threads would be the fast way to replay. On a busy computer they were not.

## Ways in which a check flatters

Each of these would have passed a run that should fail, and each has a test.

- **Timing finality at the director,** or at the first gate. Players are behind every gate. In the first run of
  `chaos.toml`, seven of the eight worst ticks were announced within 362 ms, and still reached some gate late.
- **Following a restarted schedule.** If the control group stops, no tick is sealed, the schedule restarts, and no tick is
  ever late. So the first tick after a restart is timed from the old schedule.
- **Letting a fault excuse ticks that were late before it struck,** or a drain excuse any.
- **Letting "only an aim" mean never.** After a lost majority we first excused any unbroken run of late ticks. A venue
  that stayed half a second behind for good would have passed. It now has 10 s.
- **Excusing the guards for as long as a fault lasts.** A scenario that always has something down would judge nothing. We
  excuse only the onset and the undoing, and report how many seconds were judged.

## Ways in which it was unfair

- **Overlap along cuts.** `revolving-door.toml`, where players keep joining in the middle of a crowd, read 30.6 cm along
  cuts against 9.2 elsewhere, with a replay that matched to the bit. A newcomer lands on top of others, and often in
  another lot than theirs. Newcomers are now left out of that comparison, and stay in the overlap itself.
- **Owners by the lanes' own word.** We meant to count two lanes that both call themselves owner as a breach. But a
  node that is cast after a crash rightly steps ticks that the log gives to the dead owner. Ownership is read from the
  orders alone, and the lanes are held to its counts and plans.

## Tests that were changed after they failed

Six tests or measures had been loosened by whoever ran into them. An independent review then asked of each whether
the first form was wrong, and whether the second was as strict.

| Change | Was the first form wrong? | What was done |
|---|---|---|
| Stamping ahead is excused just after a `lag` cue | Yes: no player can know at once that its path has become shorter | The excuse held after any lag. It now holds only after one that made the player far, and the guard's figure counts what it excuses |
| A newcomer under 20 cm cannot pass through anyone | **No.** [Specks do go through feet](easing-newcomers-in.md) | Narrowed to 8 cm at first. Then the step was mended, and the excuse deleted |
| The gate's catch-up test lost its slowest gate, and looked only from the 60th tick | In part: no gate can carry 30 ticks in 7.5 packets of three. But then nothing tested such a gate | [That case is back](catching-up-under-overload.md), held to what can be held. The others are held from the 45th tick, inside P7's 2 s |
| The simulator does not time a player who hangs up while changing gates | Yes, if it hung up on a sound gate | It also dropped those who hung up on the failed one. They are timed again |
| The page may draw its player 17 cm inside a crowd, not 10 | No, though no promise is about it | [It is 11.8](drawing-ones-own-body.md), and is held to 12 |
| Chromium gets a second try at starting | Yes: it failed before any of our code ran | Kept, and it now says when that happens |

Two later changes were read in the same way:

| Change | As strict? | What was done |
|---|---|---|
| A process test's player tries again after `Overloaded` | No. The first form was wrong, as P9 lets a busy computer shut the doors, but the second would pass a venue that refused joins for no reason | Such a refusal must now be matched by an overload in a gate's or a director's record. And in simulated time, where speed is no excuse, nobody may be turned away in a calm |
| Seeds that once failed keep the full ceiling on unkept ticks | Yes for the bugs that they found, but those that draw the short ceiling were no longer played with it | They are played both ways |

Those process tests still fail on a computer that is starved. With 20 busy loops on their 4 cores for the first 10 s, 24 of 120 players were neither let in nor
turned away before their clients gave up, at 10 s. Their joins [waited in the gate's socket](a-starved-gate.md). On quiet cores the slowest join took 0.43 s.

[docs/checking.md](../docs/checking.md) has the same review of the check's readings.
