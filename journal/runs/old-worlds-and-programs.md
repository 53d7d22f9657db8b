# Old worlds and old programs

Whatever a release stored must open in every later one, and a program that follows its documents must keep working. The tests hold the fixtures to that, but the code was written against those,
and the tests' examples change with the SDKs. So an independent check tried a new world, and the old documents' own text, on a release build of 0b2181b5. **Nothing was found broken.**

## A new world of d39c311a

That release's `up` ran the amphitheatre with two shards, and 152 of its bots, who moshed and jumped. Then came:

- Two stewards, of whom one was dismissed, and a second ticket key.
- Six bans and an unban. One had quotes and markup in its reason, one was of the largest number, and one of a number that now lies among the text ids.
- Three barriers, of which one was moved and one removed. A running set list, and two long cues, one on a topic that is now the operator's alone.
- A kill of a sim node and two replicas. Later a last ban, closed doors, and within a few seconds a kill of everything.

| Step | Result |
|---|---|
| `replay`, by both programs | 1,830 ticks, no mismatch, and the same digest |
| `up`, by the new one | Refused with exit code 2, and says to upgrade |
| `upgrade`, then `up` | 149 bodies, as before. Bans, stewards, barriers, ticket keys and calls are listed in the same text. The cues and the set list have only moved on |
| Old tickets and tokens | A fan gets in, and the banned one does not. The steward can ban, and the dismissed one is refused |
| 30 s more with bots, a ban, a barrier, three parts killed, and then all | 3,540 ticks of both generations replay, whole and in five pieces, to one digest |
| `restore` from that store, and from a copy made before the upgrade | 148 and 149 bodies, and the same lists. Both run on, and replay |

## The fixtures

Each was upgraded, run for some seconds, replayed and restored, with the commands alone. No replay had a mismatch, and no restore a gap.

| Fixture | Bodies, after `upgrade` and after `restore` | Ticks replayed |
|---|---|---|
| `world-0b08bf4`, `pit-0b08bf4` | 12 and 300 | 210 each. **Only those since the upgrade:** as [the manual](../../docs/worlds.md#formats) says, this program does not replay format 1 |
| `world-e83258b`, `built-on-e83258b` | 208 and 20 | 3,030 and 750, with the old ones |
| `world-d39c311a` | 64 | 3,630, of three generations |

## The programs and commands of d39c311a

| What | Result |
|---|---|
| Every block of the tutorial after `./show`, pasted into one shell | Ran to the end. Its rehearsal was void, on a computer with a load of 300, and replayed with no mismatch |
| `walk.js`, `login.js`, `walk.rs`, `walk.c`, `Walk.cs` and `Play.cs` | Built unchanged against today's SDKs, and played on a running cluster |
| The snippets of the README, of the TypeScript and C READMEs, and of `cues.md` | Ran, given an admission and the functions that they leave to the reader |
| The Unity README's script | Compiles against stand-ins for Unity's classes. It was not run |
| The help of 51 commands, with 180 options | All are still there |
| Stewards' commands and `curl`, the set list, rotating the ticket key, `drain`, `restart`, `targets`, `prune`, `upgrade --shards` | Work as written |
| Bundles from the old `init`, which have no supervisors, with `capacity` and `bodies_per_node` | Run under `run --machine`, and let a player in |
| The 34 scenarios, and the Kubernetes cluster file | Are read with no error. They were not played |

The SDKs came from the checkout, and not from a release's packages. The systemd units, the manifests and `fleet` were not tried.
