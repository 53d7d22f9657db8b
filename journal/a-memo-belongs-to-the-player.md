# A memo belongs to the player

A show's rules keep 31 bits for each body, and a ticket's reward was given to each new body. So a fan who left and joined again could vote again: one ticket cast five votes in 6.5 s.
A new name or look makes a new body too, so it did the same, and half the time it changed the fan's team, which the demo took from the body's id.

The difficulty is that no part knows enough. Only lanes know what a body has when it leaves. Only the control group knows whose it was, and it decides the next join.
Final state must stay a function of the log, and a lane may wait for nothing newer than the announcement of three ticks before.

## Where an absent player's memo lives

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| In the show's state, for good | That is in the kept checkpoint, which is logged and sent to every part each second. At about 10 bytes a player, 100,000 are 1 MB a second to each of hundreds of parts |
| As one more part of a checkpoint, beside the lots | Each sim node and director would hold the table, and fetch it before its first tick. It needs a new kind of file, and a new way to recover |
| In the control group alone, which learns from kept checkpoints, while the next join waits | A new name would leave a fan without a body for a second or two, and for as long as the archives are down |
| In the control group, with the join at once and the memo later | Words that are said meanwhile are lost, or counted twice |
| **In the show's state until a checkpoint has told the log, and then in the control group** | Chosen |

A lane reports what its leavers had. The show's state holds that by body. The next kept checkpoint carries it to the control group, which logs it in a tick's events, and the show's state then drops it.
A join carries the memo if the log has it, and otherwise names the body that its player had. So a player who is back at once waits for at most two more ticks, until every lane has heard of the leave.
The table follows from tick events alone, so `restore` has it as it has bans, and a module never learns who a player is.

## What was harder than it looked

- **The last body of a lot.** A lot with no bodies sent no report, so its last leaver's memo had no way out. We first meant to report a tick early, from the lookahead, but a replay has none. A lot now also reports the tick in which it is left.
- **A memo and a reward share four bytes.** A player can return with both. The reward then waits in the show's state, which lanes see up to three ticks late. It is offered only in every third tick, so by the next offer all know whether it was taken. That needs no bit in the body.
- **Two tickets in turn.** To remember a player's last reward would let them alternate two. The last 16 are remembered.
- **A snapshot for each tick.** The first draft gave each tick's ruling the whole table of recent leavers. A node keeps rulings back to the kept checkpoint, so 20 minutes without one, at ten leaves a second, would have taken about 2 GB. A ruling now holds only what its own tick hands back.
- **An unload** reaches bodies 63 ticks after it is logged. Whoever leaves in between takes no memo along, or it would come back under the next module.
- **A generation leaves out the bodies that were leaving.** Their memos go into its first checkpoint. That changes the bytes of an opening, which archives compute again, so it is version 7 of the rules.

## What it costs

By count, and not timed: a tick's events and a lot's report each gain a byte. The control group holds 100,000 to 110,000 players at most, at about 20 bytes each in its snapshots and in each stored checkpoint, and 5 more for each reward.
A call of `body` searches one more list, which is nearly always empty. If a full house leaves within a second, one or two kept checkpoints grow by about 500 kB. While none is kept, the show's state holds one entry for each player who has left.

A provisional lane does not hand memos back, so for about 300 ms a returning player's body may be guessed with another badge.

## Cues that cannot reach the rules

The control group knows from the log whether rules are loaded, and from the kept checkpoint whether they are halted. It refuses a cue for them in both cases.
It cannot run a module, so the director that takes the operator's call tries the cue on the checkpoint's board, after the cues that are already logged. The sums of its tick cannot be known, so it is refused only if it traps both on sums of 0 and on sums of 1.
To refuse while `show` has lately trapped would have been simpler, but the next cue may be what mends it. A set list is not refused: its cues fall due later, and to stop a concert for a halted game is the greater harm.
