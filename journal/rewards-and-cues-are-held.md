# Rewards and cues are held until the rules have taken them

**The problem.** Four independent tests lost rewards, or got them twice, in plain use, and two lost confirmed cues ([the bugs](bugs/bug-rewards-and-cues-missed-the-rules.md)).
The log called a reward given when its body left, which was a guess. The reward itself travelled in four bytes of the body, then in the show's state, and then in the log, with room for one at each stop.
A cue was dropped wherever the rules could not take it just then.

**The rule.** Whoever holds a reward or a cue lets go of it only on word that a call which was given it has come to its end.

## Rewards

The options were weighed on paper, and only the last was built.

| Option | Why, or why not |
|---|---|
| A list of waiting rewards in the place of each single one | It mends the overwriting. The log would still guess what was given, so a takeover and each side of an unload would need a case of their own |
| A takeover gives a new body | A reload would cost a fan their spot. That was once a bug |
| The show's state holds all that are owed, and knows players | It is sent to every part each second. 40,000 who wait for a module would be about 600 kB each time |
| **The log holds them, and offers each in a tick's events** | Chosen. An offer is taken in its tick or missed, so nothing waits in a body, and no lane has to know what another did |

Lanes already reported who had taken a reward. The show's state keeps that list until a kept checkpoint has carried it to the log, as it does with memos. The log then settles the offers, and makes the missed ones again.
A join or a takeover carries its offer in its own tick, so the shortest visit is long enough.

- **An unload** is logged 63 ticks before the bodies stop going by the module. No offer is made from then until the next module runs. An offer that is unsettled at the unload is owed again only if it was missed, so the show's state outlives its module until the log has heard.
- **Old ticks need no switch in the code for rewards.** A logged profile now has a reward of 0, so the old way is only ever taken by old events. An opening moves rewards that wait in a body or in transit into the log's record.
- **Forgetting.** The record had 16 rewards a player, and 100,000 players. Any forgetting gives some reward or vote twice. To forget by a ticket's expiry would not do, as a later ticket may repeat the value. So nothing is forgotten, and at a million the doors refuse whoever would add to it.

## Cues

The log cannot know in time whether a module is halted, and the show's state already held cues until their tick. So it now holds them until they are taken, and exists for their sake if there are no rules.

| For a cue on which `show` traps | Why, or why not |
|---|---|
| Try it again in the next tick | It would stand before the cue that mends the board, and cost every tick its sums |
| Try it again each second | A "start" could succeed after its "end", in the same module |
| **Set it aside for the next module** | Chosen. The call is made again without it, so the tick keeps its sums |

[An earlier page](bugs/bug-record-3-cues-for-halted-rules.md) argued that waiting cues need a bound, and so some must be lost. The bound is now kept by refusing: no cue, and no set list with cues for the rules, is taken while 128 wait. A list that already runs can add its own 48 KB.
The price is the other thing that page feared: a module that is loaded late is given games whose time has passed, one a tick.

## What it costs

By count, and not timed. It is version 8 of the rules, so a world needs `upgrade` or a switch.

- A reward is about 30 bytes in one tick's events, and 15 in the control group's state until an unload. A full record is about 35 MB in each snapshot and stored checkpoint.
- A missed offer is made again after a second or two, where it was after three ticks, and not while the archives keep no checkpoint.
- Rewards that wait for a first module are offered to 512 players a tick, so the last of a full house gets theirs after 2.6 s.
