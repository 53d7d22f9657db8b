# Bans in checkpoints

## The problem

Every 10 s a checkpoint went to the store with all bans and the last 5,120 calls. With 50,000 bans that was 2.9 GB an hour, with one player inside.
They are there so that `restore` can go on past a lost segment without letting a banned player back in.

## Options, on paper

| | Gains | Costs |
|---|---|---|
| A file of bans, which checkpoints name | All repeats, until the next ban | A new kind of file for copies, `prune` and the scrubber. A ban in every 10 s gains nothing |
| A register in every thirtieth checkpoint only | 30 times | One lost segment could cost five minutes of history |
| A difference from the last register that this archive stored | Nearly all | Two archives would write different files for one tick, which is how a fork is found |
| **Leave out what is older than the last two whole registers** | Up to 30 times | Below |

The last is a function of the register alone, as its calls say who has been unbanned. In the test, with about 1,000 bans and 3,000 calls, such a checkpoint is under a tenth of a whole one.
A fingerprint of the whole lists goes with it, so a register that is completed wrongly is not used.

## What it costs

Any two lost files still cost nothing, but see [below](#a-second-reading). If a segment and both whole checkpoints are lost, abridged ones lead further back, as long as one is left in every five minutes.
But if over five minutes of files are lost in a row, and calls were made in them, the checkpoints after them cannot be completed until the next whole one. `restore` then takes what they have, and says which ticks' events it lacks.
`prune` cuts only at whole checkpoints, so it may keep five minutes more. With fewer than 256 old bans and calls nothing is left out, and none of this applies.

## A second reading

"Any two lost files" did not hold where only one whole checkpoint comes before the abridged ones.

| Lost | Was | Is |
|---|---|---|
| In the five minutes after a prune's cut: the checkpoint there, and a segment | The segment's bans were lost, though the next checkpoint had them | That is completed from the opening and the segments |
| Over five minutes of files | All of those ticks' bans were lost | Only those that no file has |
| In a generation's first five minutes: its opening, and the checkpoint beside it | Its checkpoints could not be completed, so it was not found | They are completed from the checkpoints of the generation before, or else from its segments |

One case is left. If a prune has kept less than five minutes, the old bans are in two files only: its opening, and the checkpoint beside that.
