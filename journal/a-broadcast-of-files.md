# A broadcast of files

A spectator costs a gate as much as a player, and ten times as many may want to watch as fit inside. So the show had to become files: at most 5 s behind, with no gap
and no second version whoever dies, nothing that names a fan, and the same again from history. [The manual](../docs/broadcast.md) has the result.

## Who writes it

Only the last of these was built. The others lost on paper.

| Option | For | Why not |
|---|---|---|
| Store a gate's coded crowd | No new work | It has real body numbers, and anyone inside can ask whose those are. A gate leaves out ticks when it is busy, so two gates' bytes differ and `replay` could match neither |
| A part that takes final scenes, as a gate does | No stepping | Lanes keep 4 s. Any longer outage needs stepping from history anyway, so there would be two paths that must agree to the byte. It adds to owners' uplinks, which are on the tick's path |
| Cut files from the checkpoints that archives get each second | Verified, and free | Performers need ten views a second, a jump lasts 13 ticks, and checkpoints may be skipped |
| **Every archive steps the log** | One path for live, catching up and `replay`. No election | Three more steps of the whole venue |

A writer keeps no clips. It reads the index, starts at history's checkpoint a reel (10 s) before the reel in which that ends, steps through history, and goes on with the live log.
That reel of warming up is what makes the bytes independent of where it began: the encoder's history saturates after three showings, and a checkpoint's register
drops a leaving performer some ticks before their body goes. Clips are created and never replaced, and a writer that finds one there compares it.

The encoder is the gates' own, unchanged. A viewer is coded for as a player who lacks everything at the start of each reel.

We first meant to start a writer from the kept checkpoint, with a second thread to mend gaps from history. That is live a few seconds sooner after all three die,
but files then arrive out of order, and the index can no longer say "all up to here".

## Numbers

`examples/broadcast.rs`, on six reserved cores of a machine under a load of 55. Three runs, in ms a tick:

| Bodies | The writer | The step alone | A clip with keys, and without | Error: median, p99 |
|---|---|---|---|---|
| 40,000 | 10.83, 10.32, 9.44 | 9.83, 9.11, 8.60 | 142 and 54 kB | 6 and 20 cm |
| 1,000 | 0.25 | 0.16 | 6 and 3 kB | 5 and 27 cm |

The roofline of this design is the bare step, and the writer is 10 to 13% above it. We had guessed 5 ms, from the step's cost for a body among 8,000.
So three archives take 0.9 of a core at a full house, and one that restarts gains 2.3 s on the show in each second: it is up to 10 s before it is live.
Forty of a clip's 54 kB are fine bytes. We kept them because the camera is free, so anybody may be near it.

In Chromium, with all but the rasterising, 40,000 took 6.0, 5.6 and 5.8 ms of the page's thread in a picture, at 60 a second. Seeks took 301 and 313 ms near a reel's start, and 680 and 877 at its end.
The demo's live page, with 1,000 bots, was 3,498 to 3,542 ms behind in one run of 30 s. A page that opens just before the index grows is a second further behind than one that opens just after.

## What names a fan

- **Body numbers** are shuffled by the secret that already hides players' ids, which is in history, so `replay` has it. A shuffle of all 2^32 would cost a key about 14 more bits for each body than blocks of 2^18 do.
  Numbering afresh in each reel would be cheaper still, but figures would change clothes every 10 s, and places would link them anyway.
- **Cues** have no audience: every player gets each. But a studio's own topic may carry a fan's name, so only listed topics go out.
- **Filling gaps is a leak of its own.** An operator who switched the broadcast off for a rehearsal, and on again, would have had the rehearsal published from history. We saw that only once the catching up was written.
  So a break of over five minutes is not filled, and `operator.off-air` is in the log, where `replay` obeys it too.
- **The page takes no folder from its address,** as we first planned. A stranger's link could then have shown any words, and fetched any song, under the operator's name.

## Off must stay off

The rule of five minutes left three leaks. A shorter break was published once the line was put back. `replay` into the same place published a break of any length.
And a new broadcast began after what was *archived*, which is seconds behind the present, or as long as the store has been away.

On `up`, with the broadcast off from tick 960 to about 1,500, the index listed one show of ticks 300 to 2,490. It now lists 300 to 960, and 1,800 to 2,490.

The root is that a gap looks the same whether the archives were dead or told to stop.

| Option | Verdict |
|---|---|
| Fill no gaps | Any restart of all archives would cut a show |
| Note the switch in the log | Exact even for an archive that is down, but it changes the control group for a setting that is each archive's own. Built later: see below |
| An archive notes when it was *off* | A lost disk would then publish. Not built |
| An archive notes since when it is *on*, and deletes that when it starts without | Built first. A lost note costs a gap, and never a leak |

The note's tick was the first kept one that began after the archive did. `upgrade` and `change` handed it on if most archives had one.
An archive whose note was later than the index's end waited until that was 30 s old, as a rolling restart gave each archive another tick.

## The switch is in the log

Notes left two leaks. An archive that was down for the whole of a break still had its note, and published the break if that was under five minutes. And `replay` knew nothing of a break that had not yet ended, or of any in an empty place.

Now each archive tells the control group what it was started with, and a tick's events say when that switches the broadcast off or on. The camera obeys those, live and in `replay`. Archives' files can differ, so the question was whose word counts:

| Rule | |
|---|---|
| The last archive to start | One that comes back with an old file, in the break, switches it on |
| On only while all say so | A dead archive keeps it off for good |
| On while most say so | With two down, the third cannot switch it off |
| **Only a change of an archive's word counts. The first to leave switches it off, and one that joins a majority switches it on** | An old file changes nothing. A mistake costs a gap, which `status` reports |

The notes, their handing on, the five minutes and the wait of 30 s are all gone. A tick's events gain one byte, and the cluster state four while there is no broadcast.
An archive publishes a clip only once it has a cluster state whose kept checkpoint covers it, as a replica that lags could otherwise let it go on at a place that is no longer the broadcast's.

### Three leaks that a review found

All three were through `replay`, which has only the ticks' events to go by.

| What it published | Why | Now |
|---|---|---|
| The time from a cluster's start without the broadcast until an archive reached the log | Ticks are final without archives, so that may be minutes | An archive syncs no checkpoint until the log has its word. A switch takes back each clip that no kept checkpoint has confirmed |
| At the old place, all the time after `to` was changed | One word, or two within a tick, could switch it off and on. The events then said nothing, or only "on" | A move is an event too, and the camera takes it for a break |
| At the old place, all that a restored world played with no broadcast in its file | History does not know that it was on, so nothing switched it off | A place gets nothing of a generation later than its writer's |

For the first we weighed two other ways. Control replicas could tell of their own files, but a broadcast is switched by restarting only archives. An archive could name the time of its start, but the camera would then have to look ahead without bound.
Live, a clip already waited for its checkpoint, so the chosen rule only makes `replay` do the same. It costs an aftermovie the last second or two before a break, and a show with no broadcast one look-up for each checkpoint.

A file with which no archive has ever reached the log is still no switch.

## Off air, from the call and through a restore

`operator.off-air` was an ordinary cue, which leaked twice. It started two seconds after its call, so 1.6 s more was published. And it was confirmed up to 3 s before the store had it,
so a cluster that was lost just then and restored with its own file went on broadcasting.

**The lead.** Our first plan was to start this one cue at once. But a call to go back on air, made a second earlier, would then start *after* it and end it, and old log entries would have needed their old dates.
So the cue is dated as before, and the camera leaves out the time from the call to the cue's start. It reads the call in the tick's events, so `replay` agrees.

**The restore.**

| Option | For | Against |
|---|---|---|
| A restored world is off air until told | Holds whatever the store has lost | Every restore needs one more command, which the manual never asked for. A world that never broadcast loses its aftermovie, or needs `--with-breaks` |
| **Confirm the call only once it is stored** | Nothing else changes. What a restore promises of stored ticks now covers it | The answer takes about 3 s, and is "not confirmed" while the store is away |

The effect waits for nothing. Only the director's answer does, until the cluster state's `archived` has passed the call. A restore past damaged ticks salvages the call, as it does bans.

We weighed the same rule for the other calls that a restore can undo, and left them out:

- **Bans.** Stewards may make 50 a second through 32 places at a director. At 3 s each that would be 10, and none could be confirmed while the store is away.
- **Dismissals.** `operate revoke` dismisses each steward in turn and then drops the keys, so the later effects would wait for the store.
- **Dropped keys** have a witness outside history already: `restore` compares `tickets.pub`.

A ban or a dismissal that a restore has undone can also be made again, and `restore` says so. A published clip cannot be taken back.

## A name has one content

Clips were named by their ticks, and cached for a year. After a rehearsal of 40 was deleted and a new world of 7 broadcast in its place, the page said "Live" and "40 in the venue", from the browser's cache.
A page that had stayed open took the new index for an old one, as its ticks were lower, and waited for ever.

| What goes into the address | Verdict |
|---|---|
| A query, with the files left where they were | No program would break, but many CDNs leave queries out of their keys by default |
| A hash of each clip | Exact, but the index would grow by 60 kB an hour, and each viewer polls it three times a second |
| A random name for each broadcast | The archives' own folders would differ, and a copy of a whole folder would go on under the original's name |
| The cluster's name | History does not say from which tick a copy has its new name, so `replay` could not agree with the live writer. Snapshots of machines share it |
| **A hash of the world, the topics and the schedule** | A course can only branch off by starting, and a start sets the schedule by the microsecond. It is in every tick's history |

The index gains a line whenever the venue's clock restarts, and a show runs on across it. One gap is left: a copy of the disks of a *running* cluster may lack the inputs of a few ticks that keep the old schedule.
If a clip ends in those, the copy's differs from the original's under one name. It matters only if both are served at one address.

A broadcast of format 1 goes on in that format. Its page was copied beside it, and viewers who are watching through a switch must not lose the show.

## Behind caches and slow buckets

| Seen | Cause | Now |
|---|---|---|
| Three viewers behind Squid reached the origin 97 times in 10 s | `cache: "no-store"` makes a browser send `no-cache` | The page polls plainly if the last answer had `max-age=0`. Plain polls always would let a browser keep the index of a server that sends no headers for a tenth of its age |
| A bucket that takes one write a second for a name: the index went back 11 times in a minute | Each archive's client sent a refused index again up to a second later, unseen | Each try is one request, and the index is read before the next |
| Three folders served in turn: no clip for 28 s of 60 | One index listed a clip that another folder got 0.3 s later, and a cache kept the 404 | The page asks again with the time in a query, and keeps its decoder |

## Pruning

Pruned history lived on in a broadcast. We did not make `prune` delete clips by itself: the manual had promised that it never does, and a broadcast may be the only recording that is kept of a show.
With `--broadcast` it writes the cut into the index, and then deletes. Archives and `replay` take the later of two cuts whenever they merge indexes, so neither lists a pruned clip again.

## Not done

Finality has not been timed with and without a broadcast: `broadcast = true` in a scenario is for that. The simulator does not run the writer. Its logic has tests of its own, and real processes are killed under it, seven times in a test and three of those all at once.
`replay --broadcast` uses one core, though reels are independent. The fine bytes could be a file of their own, which a distant camera would not fetch.

## The details, as built

The manual gives only what a user needs of this. These are the full rules, with their corner cases.

**Turning it on** ([the manual](../docs/broadcast.md))

It is off unless the cluster's file names a place. Add this at the top of your `cluster.toml`, and run `change`. Or add it on each archive's machine too, and restart the archives one at a time:

```toml
broadcast = { to = "s3://bucket/tonight" }   # or a folder. Optional: topics = ["jump", "lights", "song"]
```

```sh
quayside watch-page --config show/cluster.toml   # puts the page and the scenery there too
```

Then serve that place, and send viewers to its `watch/index.html`. Quayside sets no permissions, so nothing is public until you serve it.

- A bucket is reached as history's is. With a folder, each archive's machine has a whole copy with the same bytes: run `watch-page` on those that you serve.
- A place that holds the history, the keys, or the cluster folder's `parts`, `machines` or `logs` is refused.
- It begins at a multiple of 300 ticks, up to about 12 s after most archives have started with it, and shows nothing earlier.
- **To switch it off,** take it out of the file, where `up` rewrites it as a `[broadcast]` table, and restart *every* archive, as `change` does. It is off as soon as the first has restarted and reached the log, whatever the others do. The break then begins at the last checkpoint before that, so a cluster that is started without it shows nothing of that run. The time until you put it back is never published there, even by `replay`, or by an archive that was down. The same goes for a time in which `to` named another place.
- It goes on through `upgrade` and `change`, but needs an empty place after an upgrade that asks for `claim`. `restore` writes a new cluster's file, so add the line again. Without `--take-over`, or on several machines, that is a copy, which needs an empty place.
- Cache `clips/` and `venues/` for ever: a name there never has other contents, whichever world is broadcast. Serve `index.json` with `Cache-Control: max-age=0, s-maxage=1`. That second is added to the delay, and without `max-age=0` each viewer's polls pass your caches by. Files in a bucket carry these headers.
- The page asks only for files that the index lists. If one is not found it asks again with a query, so let your cache tell addresses apart by their queries, or keep no 404.
- **For those who wait at the doors,** have your login service add `"broadcast": "https://cdn.example.com/tonight/watch/index.html"` to its admission. The venue's page shows that until they are let in.

**To go off air,** give a cue. While it holds there are no clips, and `replay` makes none either:

```sh
quayside operate --config show/cluster.toml cue operator.off-air             # from now on
quayside operate --config show/cluster.toml cue operator.off-air --for-s 0   # back on air, in two seconds
```

No clip has the tick in which the log took that call, or a later one. A cue that names its tick, or is in a set list, takes the show off air at its own tick.
The call acts at once, but is confirmed only when the store has it, in about 3 s, so that no `restore` undoes it. If the store has not taken it after 8 s, the answer is that it is
in force, but not confirmed. Should you then have to restore, give the cue again before you put the broadcast into the restored cluster's file.

**Faults** ([the manual](../docs/broadcast.md))

Each archive steps the whole venue from the log, on threads that no tick waits for, and makes every file. A clip is published only once its digest matches the one that the cluster announced.
Files are a pure function of the log, so any archive's copy will do, and none is ever replaced.

| If | Then |
|---|---|
| an archive dies | The others go on, at most 0.3 s later |
| all archives die, or the place is away | Viewers wait. The missing clips are then made from history, in order |
| an archive has added nothing for 20 s | `status` exits 1, and says why |
| an archive is started with a file that lacks the broadcast | That switches it off for all, and `status` says so. Restart that archive with it. A spare and `repair` prevent this by asking the running archives |
| history has lost ticks that it still needs | After a minute it goes on past them, as a new show. It waits for a store that is away, and for a copy that the other archives are filling |
| the place is on a share that is unmounted | It looks emptied, so files are written under the mount point. Once the share is back, its broadcast goes on from where it ended |
| the place holds another world's broadcast, a copy's, or one with other topics | Nothing is written. Name an empty place |
