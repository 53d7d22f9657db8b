# Bug 195: a crowd that all moshes was drawn too far out

**How it showed.** Found by a check of the rehearsals. In `redial-at-a-drain.toml` the whole crowd's error was 45.5 cm at p99, against 45, and 45.7 on a00f081. Every other guard held. It was much the same in all seconds, so the drains were not the cause.

**Cause.** A body is shown once a second, and was drawn on a straight line between showings. One that moshes turns about as often. The guard yields while most of a crowd runs, but these hold each other up. The same bots with no network, drawn so, were 45.1 cm out.

**Fix.** Both clients [bend the line](../../docs/whole-crowd.md#drawing-it) by how the body's move differs from its last. For those bots, as finely placed as the fine layer does, the error at p99 in cm was:

| Bend | 0 | 0.15 | **0.25** | 0.35 | 0.5, a parabola |
|---|---|---|---|---|---|
| 400 mosh | 45.1 | 42.6 | **41.6** | 41.3 | 42.4 |
| 1,500 mosh | 44.8 | 43.4 | **43.2** | 43.4 | 44.7 |
| 400 wander | 22.0 | 20.7 | **20.2** | 20.2 | 20.6 |

**Tests.** `those_who_mosh_are_drawn_on_curves` at the gate, which is 52 cm out without it, and "one who turns is drawn on a curve" in TypeScript.
The rehearsal was played once more, and held that guard at about 44 cm. Its computer was so busy that the run was void.

**Cost.** About 20 bytes for each body in each showing that a client keeps. Nothing more is sent.

**What failed.** Bending for everyone. From whole cells it gained 2 cm of 57 for moshers, and lost wanderers 0.7, so only those whom the fine layer has placed are bent.

**What was left.** The moshers of the world's own scenes turn at once, and not as a person can. 400 are drawn 49 cm out, and 3,000, of whom the fine layer reaches few, 58.
`those_who_mosh_are_drawn_within_45_cm_however_many_they_are_and_however_sharply_they_turn` was expected to fail. We thought that it would take more showings or finer cells. It passes since [bends are sent](../the-far-crowd-with-room.md#bends-in-place-of-the-fine-layer).

**Review.** Read only, in both clients. Nothing was found.
