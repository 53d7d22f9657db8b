# Hunting with the simulator

[The simulator](../docs/simulator.md) found two faults in its first 1,200 seeds, and that was too good. So it was reviewed
against the promises, and then tested itself, with planted bugs.

## What it had missed

| Gap | How we knew | Now |
|---|---|---|
| A venue that refused every input, or showed nothing, counted as recovered. | Reading the oracle | Each player must play again. |
| Acknowledging before the sync was found by 1 seed in 100: all three copies must be lost in the same few milliseconds. | Planted | The oracle looks at the disks: 999 in 1,000. |
| An old disk that votes was found by none of 100. It takes three faults, on the right replicas, in order. | Planted | The ambush: 70 in 1,000. |
| Seed 588, with wrong wall clocks, stopped failing when other code changed, though nothing had been fixed. | Reading the clock | The upheaval, which made 12 of 1,800 seeds fail. |
| No show was made to go without a checkpoint for longer than a lane remembers. | Reading the script | The siege, and a planted bug that only such a show can find. |

A seed is thus a poor regression test. All that ever failed are kept, but each bug has a test of its own.

## What it found

None was a wrong final state.

1. **A stray answer was taken for a later body's** (seeds 121, 394 and five more). Numbers start again with each body.
   Answers now name theirs.
2. **A clock set back stopped the show** (588; then 144, 259 and ten more), in two ways: the next tick was due in an hour,
   and survivors were an hour ahead of the keepers. See [the venue's clock](the-venues-clock.md).
3. **A long replay barely gained on the show** (2305). Going back 22 s, it stepped about 40 ticks a second at first, and the doors
   were still shut 22 s after it went back. There were three causes, fixed together and not measured apart. A lane pulled its inputs
   again, from disk, at every handoff. It asked the next replica after 10 ms, so every disk did every read. And the
   archives pushed out the earliest checkpoint to make room, which was the one just reached, so each new understudy
   started from the very beginning. The same seed then caught up in about 3 s, and its doors were open 4.3 s after it went back.
4. **One broken link stopped the show**: that from a shard's leader to the control leader, as only leaders told of their
   progress. Now every replica does. With a machine frayed, 2 of 16 shows had restarted their schedule, and then none.
   With a leader frayed it was 3 of 16 before and after, in other seeds: a leader that has lost a whole other group
   still stops the show, until the links are back. That is not fixed.
5. **A player was welcomed back to a body that had left** (658). The log's word that they were admitted reached the gate
   very late, after they had left and knocked again, and they numbered inputs a second time. The client now refuses the
   body that it last lost, and tries another gate. The gate still cannot tell which knock an admission answers.

## A wrong guess

A player seemed to need 3.6 s to get over a gate that was cut off. They had reached a sound gate after 0.8 s, hung up on a
whim before its welcome, and turned back to the cut one. Such a player is no longer timed.

## A hundred thousand seeds

Seven failed. None had a wrong answer or state. Three were [the clock's](the-venues-clock.md), and passed with its fix alone.

| Seed | What happened | Now |
|---|---|---|
| 31488 | A player sent a leave, was cut off, joined again and acted with the old body. It left, and took the answer with it. | A leave that has been sent is seen through. |
| 17793 | The leading director's machine went deaf. It took every other node for dead 30 ms before it would have doubted itself, and gave all lots to its two deaf neighbours. Finality stopped, so it never fell behind, and no standby replaced it. | It recasts only while it hears the log, and without the log it sends no beats. |
| 48984 | Repeated faults had put most nodes on long benches. Two carried all six lots, and the doors stayed shut for 18 s after the healing. | In overload a bench ends 2 s after the node was last ill. |
| 57027 | Five lots that were no longer used had one owner, as they count for no load. Their empty passes took the turns of its real lot, and that counted as overload. | An empty lot has no passes after a second. |

We first took the last for the one before it, and it did pass with that fix, but only by taking another course. Counting its
passes by lot showed the real cause.

After the log learnt to replace slow leaders, 49,500 seeds were played again (893a1ac), and one failed. In 54727 the directors were out for about a minute while the log
went on sealing. Catching up took 19 s after the healing, the doors stayed shut for it, and one player was not back in within the 20 s. No answer was wrong. Lanes were
waiting on a disk for each portion of 30 ticks, and made 140 ticks a second. With portions of 60 the same seed on the same commit made 150 to 330, and passed, though by another course. That is a quicker
recovery, not a bounded one: while no director runs the log goes on sealing, and all of it must be stepped afterwards. With that change (5632b68), 91,840 fresh seeds all passed.

## A bound on catching up

The only bound on that backlog was the 20 minutes for which the venue goes on without a checkpoint. A story with no director for 100 s failed as 54727 had. No speed cures that, so the control
group now seals at most 20 s beyond the last final tick, says that it waits, and starts the schedule again afterwards. The leading director's beats already told it of that tick. The kept checkpoint
counts too, so a replica that hears no director stops nothing. The story passes, with every sim node gone as well.

It also means that inputs are no longer acknowledged for minutes into a world that nobody can see. The price: the schedule can now restart though no Raft group lost its majority, after 20 s in which P7 was
long broken. A shorter bound would catch up sooner, and give up on outages that lanes could have made good. We did not measure other bounds.

## Spares that doze

No show had enough nodes for one to doze. One seed in 23 now has forty more, chosen so that no seed which had failed is among them, and no dice are thrown for it. Chance hardly ever needs
such a spare: one was cast in 1,000 seeds. So a story kills the first 50 nodes of 60 at once. Finality is back within 2 s, and it found nothing.
