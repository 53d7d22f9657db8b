# An attack on our own mending

A review of 0b08bf4 led to much new code: worlds with names, chained history, `restore` and `upgrade`, sessions, and limits on what a player
may cost. An independent review then read it, looking for lost data, wrong answers, a world that is stuck, and one player hurting others. Each
suspicion became a test or a run that failed before its fix, except the three marked †, which were plain from reading and were tested afterwards.

## What was found

| What happened | Why | Now |
|---|---|---|
| **After about one upgrade in five, the archives refused their store for good.** | A generation's last segment is named for the tick at which it would have been full. If the next opened at that very tick, the archive took that segment for its opening, and called it a fork. | It looks for the opening first. |
| **`upgrade` dropped acknowledged inputs in silence** if all of one shard's folders came from a backup. | It took each group's longest log, and compared no group with another. A running cluster did notice. | It refuses a group that is behind the rest. |
| `upgrade` wrote the end of the old history into an empty folder where the store should have been mounted, and then deleted its own copy. | It made the folder, and asked nothing of it. | A store outside the folder must reach the archived tick. |
| A trial upgrade of a copy of a 0b08bf4 world wrote to production's store. | That format cannot tell a copy from the original. | It needs `--take-over`. |
| A segment that was lost from the middle of the store went unnoticed, until `restore` stopped at it.† | Archives looked only at the last file. | They list the store now and then, write again what they still have, and tell `status` of the rest. |
| One rotten claim, or an earlier generation's opening, stopped `restore`. A rotten claim or last segment stopped archiving, and `quayside claim` too. | Each was read whether or not it was needed. | Only the last generation is read, and a new claim supersedes a rotten one. |
| `quayside claim` could append to another world's history, if that had no claim.† | It compared ticks, not names. | It reads whose the history is. |
| **A hello that was held up put out the player's newer session,** which by design does not return. If they had left, it made a body that nobody wanted. | Sessions were ordered by their arrival at the control group, and a hello is believed for 10 s. | A request is ignored if its player has begun or ended a session since its latest hello. A live client says hello again. |
| **One ticket could send the log 19 players' inputs within two seconds,** and more the longer it went on. | Each session that had ended got an allowance of its own, to ask for its answers. | They share their player's. |
| **Eight tickets kept an honest joiner waiting,** by beginning 600 sessions each, as one second at 60 gates allows. | Each gate meters a ticket by itself. The control group's queue was first come, first served. | Four of a player's sessions may wait at a time. |
| A stolen gate's key could open an account for every body id, which a shard keeps for good, and use up future players' input numbers. | A shard did not know who had joined. | Bulletins carry the last body's id. |
| Disks that took over a minute to save a checkpoint kept none for 20 minutes, until the venue waited. | The director gave each up after two minutes. | It waits twice as long each time. |
| `status` exited 0 once the gates' certificate had expired, as a self-signed one does within two weeks.† | It was checked only at a start. | A gate reports it. |
| The check let a gate's machine waive refused inputs and late final state for 2 s, if any other part ran there. | A generous reading of the promises. | No input is waived, and final state only while the directors were held up. |

The first was not found by reading, but by trying `restore` and `upgrade` by hand against an S3 server. The tests had upgraded at a few fixed ticks. So three worlds
were then put through random upgrades, restores, restores that were killed, and short runs, with bots and a replay after each: 153 steps, with nothing more found.

## A log that fills its own disk

While the store is away the log grows. Cutting it is itself a write, so once it had taken the last byte, the store's return changed nothing.

| Option | |
|---|---|
| A file of ballast, removed at ENOSPC | The log takes that space too. Not built. |
| Ballast that is removed only once the log can be cut | That needs the control group to log how far history has got, so it needs its own trigger, and a shard on the same disk takes the space first. Not built. |
| Have the disk refuse writes early | A replica that restarts must write before it is trusted, and until then serves no archive. Not built. |
| **The leader stops proposing while a commit would need a disk that is nearly full** | Chosen. Raft is untouched, so elections, recovery and cutting go on in the reserve: 64 MB, or an eighth of a small disk. |

With 1,500 bots at 30 inputs a second, each replica of the shard on its own tmpfs of 80 MB, and the store moved away: before, the venue stopped at 80 MB and was still stopped
48 s after the store's return. Now it stops at 70 MB, was playing at the first look 9 s after, and replays with no mismatch.

Our first run put all parts on one tmpfs, and there the old code came back by itself. One replica had not yet been refused a write, cut its log, and so made room for the others.

## What is left

- A replica whose disk is much smaller than the others' still fills to the last byte, as the majority goes on without it. So can the control group's, if it has a disk to itself. Those need an operator.
- Damage to a log's very last write cannot be told from a power cut without a second sync for each write. The replica then counts as one with an old disk, which a group of three survives once at a time.
- A stolen gate's key can still overload the log with inputs or requests to join. No limit that an honest gate stays under would stop that.
- Only `replay` reads old files, so only it finds rot in them. `restore` does not go past a hole, though later checkpoints could carry it.

One of the simulator's excuses was also too wide: it let any input of a body that had been taken over be refused as absent. It no longer covers the session that has the body last.
