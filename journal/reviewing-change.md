# Reviewing `change`

## Cues that reached the rules twice

A generation logs again every cue that holds or is to come, with its old number and a later tick. The rules took each for a new cue. We knew by reading, and `hunt rules changes` failed 8 of 12 seeds.

| Option | Outcome |
|---|---|
| Drop the coming cues at the opening (5a8d63ef) | Cues that hold come twice. So do those that fell due after the last sealed tick: the world is stepped on to the last accepted input, and the log's cues are not |
| Ignore a cue that is logged after its tick | Mends the first, and not the second |
| Ignore all cues in a generation's first ticks | Loses those that a set list had given, and `restore` found in no tick's events |
| The second, and keep the last number taken | Chosen. Eight bytes in a checkpoint. A copy only moves a waiting cue to its new tick |

A generation's first three ticks are sealed beforehand, so the copies come in the fourth. The opening therefore moves waiting cues by the skipped ticks, or all would be due in the first.

The oracle had counted a copy as a second cue, and had never looked at what the rules were given. It now folds all generations onto one line of ticks, on which a copy must equal its original.
The set list's oracle runs on that line unchanged. A new one follows each cue into the rules: once, not early, and as soon as they can take it.

## What a stop waives

The checker took a stop for a lost majority: 400 ms before, 2 s after, up to 10 s of catching up, and every guard. It now waives the span alone, and never corrections, the crowd's error or islands.

`refit.toml` was not mended. All three runs were void, on a computer that was under 2% idle. In the only one that let all 1,000 in, stops of 1.3 and 1.1 s had half of the players back after 2.4 and 1.6 s, and the last after 15.6 and 4.7 s.
No tick after a stop was late to its gates by more than 100 ms, and the replay matched. But in the second after each stop under 17% of inputs were accepted, and the whole crowd fell to 0.3% shown.

No faster handshake would pass. A player 300 ms away needs about 2 s from the hang-up, and the stop ends 0.6 s after it. Gates would have to keep their connections, and clients carry their showings over the jump.
Holding the first tick back until players had returned would pass more guards only by making the waived stop longer, so we did not.

## Found by reading, and by use

| Fault | Now |
|---|---|
| The token alone could bring code. One change names `DATA/programs` as `keys`, and the next writes a "key" over a program, which kept its mode. The check could be skipped, or the file sent after it | The supervisor itself refuses another `keys`, takes only disks after the check, goes on only with a checked change, and writes nothing that can be run |
| After `keys --replace`, `change` found nothing to do. With another edit that took no switch, it would have sent the new editions and restarted nobody, so shutting running replicas out | Another `authority.pem` takes a switch |
| `repair --host` gave the new machine no supervisor, so `change` refused ever after | It takes the old one's place |
| A replica that `--shards` added beside a moved one inherited its `replaces` and `is_pending` | It has neither |
| The command returned before the machines had closed the change. So `--dry-run` and then `change` could collide, and a part could be restarted on the old file | `End` answers once it is carried out |
| A refused `Hold`, after the end, could be reported in place of the real cause | The cause is fixed before the end is sent |

The stories hid the last two: they tried again after any failure, and those that kill something at a step passed if the change had failed before that step. They now try again only after a silence, and must reach their step.

We found no way to lose an accepted input, to run two generations, or to give an order without the token. On four supervisors of one computer, a change went through after a spare had taken over,
with rules loaded, and four keys replaced. A place in the queue outlived it, and a reader of the feed got each event once. Only one bot had reached that queue, as the computer was too busy.
