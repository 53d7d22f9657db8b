# An attack on the venue and the stewards

An independent review attacked the living crowd, terrain and zones, the importer, cues, the stewards' API and `upgrade`, with the source open.

The most fruitful tool was `crates/world/src/tests/building_sites.rs`. It draws a venue at random (stairs, a ramp, cliffs, thin slanting walls, blocks, closed and calm zones),
starts a riot with surfers in it, has a steward move people, and rebuilds it under them three times. Nine of its first 40 sites left bodies stuck, and on one a fan went
into a closed zone. After the fixes none of those did, but fresh ones found two more faults, and two that the fixes had brought in: a surfer crept into a wedge as it lay back and sat up, and a
ramp that was judged by its whole plane left a body stepping on and off it for ever. Now 397 of 400 pass; the other three are at the end.

## What was found

Those marked † were found by reading, and their tests were written with the fix.

| What happened | Why | Now |
|---|---|---|
| **A fan could walk onto the stage,** from a zone beside it that had been closed on them. | With no straight way out they walked "as a performer", to whom the stage is open too. | Only the zones that they are in are no walls to them. |
| **A zone that admits nobody held such a fan for good.** | There was no role to borrow. | The same. |
| **A body between a new zone and a wall could never move again.** | Each move had to lessen its depth by 2.5 cm. Between blocks it rises to the top, but these have none. | It may go along them. |
| A body that was eased out of something went into the side of a ramp, or across a corner. | A ramp's height was taken at a point beside it, and a way out could be a hair wide. | It is taken where the way crosses the ramp, and a way is 5 cm wide. |
| **`restore` brought back a ticket key that had been rotated out,** dropped every steward, and opened closed doors.† | It followed only bans in history. | It follows all four, and openings record them. |
| `upgrade` lost a move or a new venue that had been answered, and the record of any such call, if the cluster stopped before the next tick was sealed.† | Calls are answered when they are committed, and reach the orders a tick later. That can be long, if the log is waiting. | It writes that tick too. |
| `upgrade` moved fans who stood still on a 0b08bf4 stage by 1.55 m. | It stepped their last second under the new stage rule. | The rule starts with the new generation. |
| A steward could put 240 kB in the control log 50 times a second, and anyone could send it that. | A venue that is refused is logged, so that the attempt is recorded. | The director passes on only the record. |
| A steward's move to where nobody can stand cost every control replica 2 ms, and an entry holds 64. | It tried 16,384 places, as a join does once for its whole area. | It tries 1,024. |
| A steward could use up the operator's idempotency keys, if those were predictable. | All callers shared them. | Each has their own. |
| Every body looked at every calm zone in every tick.† | They had no index. | They have the same as blocks. |
| A .glb of 10 kB made the importer ask for over 4 GB. | Instances had no limit, and zones' triangles were not counted. | Both are, and are named as problems. |

## What held

- Pieces equalled the whole on every site, with surfers, stairs, zones and moves. Nobody who had been clear of a wall or a floor went 2 cm into it.
- A world that 0b08bf4 wrote, with 1,260 players in a crush, surfers, a new barrier and closed doors, was upgraded from two shards to three, ran, and replayed.
- A show in the amphitheatre, with barriers going up, was killed, started again, restored and upgraded with its terrain, barriers and bans, and replayed. Twenty absurd calls to its API stopped nothing.
- Three of the crowd's tests were weaker than their claims, and the crowd passes them now that they are not. Density at a fifth of the effort is judged in each of 15 seconds and not by
  its mean; easing off is judged from 30 to 50 s and not at one moment; and the recorded gate is held to 1.3 a second for keen people too. Being upright at head height, for up to 2.5 s, is climbing: whoever is not asking to be lifted is down from there in a second, which is now tested.

## What is left

The first two were [mended later](finishing-the-crowd.md).

- On sites 167 and 263 a fan slips out of a 2 cm crack between two zones that were closed on them. They are outside both in every tick, but the straight line between two ticks cuts a corner, which the check counts
  as going through. On site 264 a new block walls a fan in, inside a zone, as it would anywhere. So `SITES=168` and above fail.
- The importer is slow on hundreds of huge faces that cross each other, and nothing limits how many blocks an operator may pile on one spot.
- A pressing pit is stepped through its last second by the new rules, and so opens a median of 0.1 m, and at most 0.6 m, from its checkpoint. Exactness would need the old solver.
- No shape of lot doubles the bodies that are stepped, but its halo can still cost more: with 1,300 bodies in a pit, a thin ring took 2.4 times as long as a square, and a comb 6 times.
- A steward's move stretches its lot's rectangle until the next plan, and that lot is sent every body inside it. This has not been measured in a full house.
