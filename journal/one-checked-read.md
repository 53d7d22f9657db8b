# One checked read, and a restore that gives up no tick unasked

## The problem

An independent test of e473556d made `restore` exit 0 without a stored ban in three ways, and made it refuse a store that had all it needed.

| What was done | What `restore` did |
|---|---|
| One GET of a sound bucket was answered with half the file | It took the segment for rotten and ended the world before it, for good with `--take-over`. Or it copied the half file, and called the copy whole |
| It was given the copy of a machine whose archive had been down for 15 s | It said "whole up to tick 300" |
| The last segments and `doubles/` were deleted | The same |
| One byte rotted in a generation's only checkpoint | It refused, though the generation before was sound |

The cause was the same each time: a conclusion from one look at one place. Each caller had its own idea of a failed read. There was a second try for a bad sector, another for a 500, a listing for a bare 404, and nothing for a short 200.

## When a file is lost

`archive/read.rs` now decides, for every reader. It has no I/O, and a seeded test runs it against 20,000 sets of copies that are rotten, short, absent, away or badly read.

| Option | Why not, or why |
|---|---|
| Read twice | A cache gives the same half file twice. With 30% of the reads cut short, 9% of the files are called rotten |
| Read until three answers are equal | 2.7% by the same sum, and still all of them behind a cache |
| Compare with the ETag | It is no hash of the file for uploads in parts, for encrypted buckets or in a folder |
| **Three equal answers, and the listing has that size** | Chosen. The listing is a second witness, which a short read or a false 404 does not share |

A sound read costs what it did. A missing file in a bucket costs one listing more, so the uploader's own test for a free name still uses a plain GET.
An answer that never settles is a failure to reach the store, and never a loss. What still fools it is a way to the store that flips the same bit three times in a row. `restore` then refuses, or names the file.

Copies are tried in turn, and a file is lost only if all have lost it. One that cannot be reached outranks any that lack the file.
Doubles are one more copy, once it is known which segment each stands for. They keep that logic, as their names are reused.

To read copies as one has a danger of its own. A store and a trial that was restored from last night's backup would give the trial's generation, and drop the day in silence.
So copies are compared first: their worlds, the last segment that both have, and whether one went on where the other opened a generation.

## Where history ends

No file names the one after it. [An earlier page](bugs/bug-q7-a-short-list-of-calls.md) rejected a note of the end in the store, as a store that is rolled back loses the note too. That was a wrong guess about what matters: files are also lost by prefix,
by a rule of expiry or a careless `rm`, and then the note is all that knows. It costs one small PUT for each upload.

It also settles an old doubt. One checkpoint beyond the last segment may be of an upload that was cut short, or of lost segments. `restore` used to assume the first, and gave up as much as ten seconds.
Now it assumes that only if the note agrees, and otherwise goes on from the checkpoint. To refuse in both cases would have been simpler, but a crash in the middle of an upload is ordinary, and should need no option.

Any other known tick that cannot be reached is a refusal, which names the `--accept-loss TICK` to add. The option takes a tick and is no plain switch, so that a second run which would lose more is refused again.
This replaced the special refusal for files that a bucket withholds.

"Whole" is now said only after the new store's chain has been read from its last cut to its end. Before, older generations were not looked at. It costs one more pass over the history, on the local disk unless the store is taken over.

## A copy that is behind

Take a machine whose archive is killed at tick 300. In one run the other two die with it, and in another they store 15 s more. Its disk has the same bytes in both, so no reader of that copy can tell.
What can be written down is that there are three copies, and the note does that. The log drops a tick once two have it, so any two have every such tick between them.

| With one copy of three | |
|---|---|
| Refuse until `--accept-loss` | Safest. But a restore is needed when most machines are gone, so this is the usual case, and the command that the manual shows would always fail. People would learn to pass the option unread |
| **Go on, warn, set `flaw`, and do not say "whole"** | Chosen. The other copies are untouched, so it can be done again with them |

That was the wrong choice, and so was to trust two copies. [Every copy](every-copy.md) has the rule that replaced it.

## A checkpoint is a cache

A generation's first checkpoint is a function of the generation before, and archives already computed it to check the opening. `History::state` now does so if the file is lost, which serves `replay`, the feed and the broadcast too.
The bodies were the easy half. The opening lacks the record of calls, the known ticket keys and the queue's rate, so those are followed through the generation before.

## Calls that are undone

No store has the calls of the last seconds. `restore` gives the tick and the time after which they may be undone. But in the usual disaster one control replica's disk is left, and its log names them, so they are listed.
They are not applied: one log does not show that an entry was committed, or that the disk is not a trial's.

## Keys that are put in place afterwards

`restore` into a folder without `keys/` made new ones, and advised putting one's own in their place. An old backup of those then brought back a stolen key, as no call's keys were in force and so the file's held.
A check when each part starts would have needed the list of old keys at the gates, which have no disk. Instead the new key is put in force as a call would do it, if the world may have put any key away. A world that has only ever had one key keeps the simple way.

## A kill in the last sync

`restore` removed its note of unfinished work and then synced, so a kill in that sync left a finished world and a second run that refused. The sync was there because the note holds a key.
Now the key is wiped and synced first, and the removal is the last act. To keep the note for good was rejected: months later the same command would exit 0 and offer the same folders, whose ticks have been used.

## The details, as built

The manual gives only what a user needs of this. These are the full rules, with their corner cases.

**Lost and damaged files** ([the manual](../docs/worlds.md))

`restore` gives up no tick that it knows to have been stored, unless you tell it to. It knows of ticks from later files, and from the archives' notes of the end.

| If no copy has | `restore` |
|---|---|
| A checkpoint | Does without it. A generation's first is computed again from the generation before, unless that was pruned or is of format 1 |
| A segment, but a later checkpoint is sound | Goes on from that checkpoint, loses nothing, and names the file. `replay` cannot pass such a hole. `upgrade --anew` and then `prune` leave a history that is whole again |
| A segment, and no later checkpoint is sound | Changes nothing, exits 2, and names the `--accept-loss TICK` with which the world ends just before the damage |

With `--accept-loss` it still restores all that it can, so `--accept-loss 0` accepts any loss. To go back to an earlier tick on purpose, delete the later segments, the later checkpoints and `doubles/`, and give that option.

From the sound files beyond the damage it keeps bans, unbans, removals, stewards, ticket keys, the doors, the queue's rate, the broadcast's switch and a call to go off air, which then holds until you end it.
It lists those calls, and so does `operate calls`. The feed and `replay --calls` lack them, as their ticks are not part of the world.
It keeps the same kinds of call from the checkpoint of an upload that was cut short. That upload's ticks were never stored, so they need no option.

**Calls that are undone** ([the manual](../docs/worlds.md))

A call is confirmed once it is in the live log, which is seconds before the store has it. So a restore can undo a confirmed ban, dismissal or change of keys. Only going off air waits for the store.
`restore` gives the tick and the time after which that may be so, and the last call that it has kept. **Make any later call again.**

It also lists each undone call that it can find: in sound files beyond a loss, and on any control replica's disk that is left.
It looks for such disks in the `parts/` beside a store's `cluster.toml`, and in each `--old-parts`. It only lists their calls, as one disk does not show that they were confirmed.

**Ticket keys after a restore** ([the manual](../docs/worlds.md))

A folder with new `keys/` accepts only its new ticket key. If the world has ever had another key than its last, or an earlier release began it, that stays so even if you put your own `keys/` there afterwards.
To accept yours then, run `operate ticket-keys` with your latest `tickets.pub`.

With your own `keys/`, rotated keys are restored too. If history ends before a rotation did:

| `tickets.pub` holds | `restore` |
|---|---|
| A key that history does not know | Accepts only that key, and says so |
| The same, in a world that an earlier release began, or if keys changed after a segment that is lost | Refuses, as the key may have been replaced with no record of that. It says which `--older-key` accepts this one |
| The newer of two that are in force, or the new key of a rotation that was called off | Refuses, until you add `--older-key keep` or `--older-key drop` |
| A key that history has put away | Accepts only history's keys. If no call's keys are in force, it refuses until you put the latest key there, or add `--older-key keep` |
