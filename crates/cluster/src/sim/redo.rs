//! Moves a crowd through a tick that it has been through before, stepping only the islands that differ.
//!
//! An island here is a group joined by pairs that might touch. If all of one start the tick exactly as they
//! did last time, and nobody else comes near, they end it as they did last time. So the result has the same
//! bits as a full step, and nothing has to track which input caused which change.

use std::collections::BTreeMap;

use quayside_world::{Body, Ground, Groups, Solver, Tick};

/// With more pairs for each body than this, a crowd is nearly all one island, and it is not worth finding out.
const PACKED_PAIRS_PER_BODY: f32 = 1.6;
/// With more than this share to be stepped, skipping the rest costs more than it saves.
const WORTH_SKIPPING: f32 = 0.2;
/// Once this many ticks in a row have had nothing worth skipping, the rest of the pass is not remembered: the next
/// one would hardly skip any of it. With two, what is remembered can grow by a tick in each frame.
const REMEMBERED_IN_VAIN: u32 = 2;

/// What is remembered of one lot's passes.
#[derive(Default)]
pub struct Moves {
    by_tick: BTreeMap<Tick, Move>,
    /// How many ticks in a row of this pass have been stepped whole.
    in_vain: u32,
}

impl Moves {
    pub fn begin_pass(&mut self, first: Tick) {
        *self = Moves { by_tick: self.by_tick.split_off(&first), in_vain: 0 };
    }
}

/// The first half of one tick, as it was last computed. All three lists are in order of id.
#[derive(Default)]
struct Move {
    before: Vec<Body>,
    after: Vec<Body>,
    /// The index of one member of each body's island, the same for all its members.
    islands: Vec<u32>,
}

/// Scratch space.
#[derive(Default)]
pub struct Redo {
    solver: Solver,
    /// For each body that can be skipped, its index in the earlier move.
    twins: Vec<Option<u32>>,
    /// By island of the earlier move.
    spoiled: Vec<bool>,
    /// The bodies as the solver sees them, and where each came from.
    staged: Vec<Body>,
    origins: Vec<u32>,
    islands: Groups,
}

impl Redo {
    /// Moves `bodies`, which are in order of id, through `tick`. Returns how many were stepped.
    pub fn advance(&mut self, ground: &Ground, bodies: &mut [Body], tick: Tick, moves: &mut Moves) -> usize {
        if moves.in_vain == REMEMBERED_IN_VAIN {
            moves.by_tick.remove(&tick);
            self.solver.advance(ground, bodies, bodies.len());
            return bodies.len();
        }
        let stepped = self.redo(ground, bodies, moves.by_tick.entry(tick).or_default());
        moves.in_vain = if stepped == bodies.len() { moves.in_vain + 1 } else { 0 };
        stepped
    }

    /// Replaces the `record` of the last time with one of this.
    fn redo(&mut self, ground: &Ground, bodies: &mut [Body], record: &mut Move) -> usize {
        self.islands = Groups::new(bodies.len());
        let changed = self.find_twins(bodies, record);
        record.before.clear();
        record.before.extend_from_slice(bodies);

        let (stepped, is_packed) = if changed as f32 > bodies.len() as f32 * WORTH_SKIPPING {
            (bodies.len(), self.step_all(ground, bodies))
        } else {
            (self.step_changed(ground, bodies, record), false)
        };

        record.after.clear();
        record.after.extend_from_slice(bodies);
        record.islands.clear();
        if is_packed {
            record.islands.resize(bodies.len(), 0);
        } else {
            record.islands.extend((0..bodies.len() as u32).map(|body| self.islands.root(body)));
        }
        stepped
    }

    /// Finds the bodies whose whole island is as it was, and returns how many others there are.
    fn find_twins(&mut self, bodies: &[Body], earlier: &Move) -> usize {
        self.spoiled.clear();
        self.spoiled.resize(earlier.before.len(), false);
        self.twins.clear();
        self.twins.resize(bodies.len(), None);
        let mut now = 0;
        for (then, was) in earlier.before.iter().enumerate() {
            now += bodies[now..].iter().take_while(|body| body.id < was.id).count();
            if bodies.get(now) == Some(was) {
                self.twins[now] = Some(then as u32);
            } else {
                self.spoiled[earlier.islands[then] as usize] = true;
            }
        }
        for twin in &mut self.twins {
            twin.take_if(|then| self.spoiled[earlier.islands[*then as usize] as usize]);
        }
        self.twins.iter().filter(|twin| twin.is_none()).count()
    }

    /// Says whether the crowd is to be taken for one island.
    fn step_all(&mut self, ground: &Ground, bodies: &mut [Body]) -> bool {
        self.solver.advance(ground, bodies, bodies.len());
        let is_packed = self.solver.near_count() as f32 > bodies.len() as f32 * PACKED_PAIRS_PER_BODY;
        if !is_packed {
            self.solver.near().for_each(|pair| self.islands.join(pair.a, pair.b));
        }
        is_packed
    }

    /// Steps the changed bodies, and then the unchanged islands that they turn out to have come near. Those
    /// can spoil no others, as all their other pairs are as they were.
    fn step_changed(&mut self, ground: &Ground, bodies: &mut [Body], earlier: &Move) -> usize {
        let island = |then: u32| earlier.islands[then as usize] as usize;
        let mut stepped = self.step_those(ground, &earlier.before, bodies, |_, twin| twin.is_none());

        for pair in self.solver.near().filter(|pair| (pair.a.min(pair.b) as usize) < stepped) {
            let twins = [pair.a, pair.b].map(|staged| self.twins[self.origins[staged as usize] as usize]);
            twins.into_iter().flatten().for_each(|then| self.spoiled[island(then)] = true);
        }
        let met = |spoiled: &[bool], twin: Option<u32>| twin.is_some_and(|then| spoiled[island(then)]);
        stepped += self.step_those(ground, &earlier.before, bodies, met);

        // Skipped bodies keep their result and their islands. `origins` is free to hold one member of each.
        self.origins.clear();
        self.origins.resize(self.spoiled.len(), u32::MAX);
        for (now, twin) in self.twins.iter().enumerate() {
            let Some(then) = twin.filter(|&then| !self.spoiled[island(then)]) else { continue };
            bodies[now] = earlier.after[then as usize];
            let member = &mut self.origins[island(then)];
            *member = (*member).min(now as u32);
            self.islands.join(*member, now as u32);
        }
        stepped
    }

    /// Steps the chosen bodies from `before` into `after`, with all the others as their halo.
    fn step_those(
        &mut self,
        ground: &Ground,
        before: &[Body],
        after: &mut [Body],
        chosen: impl Fn(&[bool], Option<u32>) -> bool,
    ) -> usize {
        let is_chosen = |&now: &u32| chosen(&self.spoiled, self.twins[now as usize]);
        self.origins.clear();
        self.origins.extend((0..before.len() as u32).filter(is_chosen));
        let own = self.origins.len();
        if own == 0 {
            return 0;
        }
        self.origins.extend((0..before.len() as u32).filter(|now| !is_chosen(now)));
        self.staged.clear();
        self.staged.extend(self.origins.iter().map(|&now| before[now as usize]));

        self.solver.advance(ground, &mut self.staged, own);
        for (body, &now) in self.staged[..own].iter().zip(&self.origins) {
            after[now as usize] = *body;
        }
        let origin = |staged: u32| self.origins[staged as usize];
        self.solver.near().for_each(|pair| self.islands.join(origin(pair.a), origin(pair.b)));
        own
    }
}

#[cfg(test)]
mod tests {
    use quayside_world::scenes::{self, Scene};
    use quayside_world::{Input, InputNumber, Intent, Stance, act_all};

    use super::*;

    /// Predicts the same nine ticks again and again, each time with a few more late inputs and one body less.
    /// Returns the share of body-ticks that were skipped.
    fn skipping_matches_a_full_pass(mut scene: Scene) -> f64 {
        scene.run(2.0);
        let (mut redo, mut solver) = (Redo::default(), Solver::default());
        let (mut moves, mut inputs) = (Moves::default(), vec![Vec::new(); 9]);
        let (mut stepped, mut all) = (0, 0);
        for pass in 0..40 {
            let body = scene.bodies[pass * 37 % scene.bodies.len()].id;
            let intent = Intent::new(Stance::Walk, (pass * 59) as u8, 200).and_shove();
            inputs[pass % 9].push(Input { body, number: InputNumber(1000 + pass as u32), intent });
            inputs[pass % 9].sort();
            scene.bodies.remove(pass * 91 % scene.bodies.len());

            let (mut skipping, mut full) = (scene.bodies.clone(), scene.bodies.clone());
            moves.begin_pass(Tick(0));
            for (tick, inputs) in (0..).map(Tick).zip(&inputs) {
                let count = redo.advance(&scene.ground, &mut skipping, tick, &mut moves);
                solver.advance(&scene.ground, &mut full, skipping.len());
                assert_eq!(skipping, full, "pass {pass}");
                act_all(&mut skipping, inputs);
                act_all(&mut full, inputs);
                (stepped, all) = (stepped + count, all + full.len());
            }
        }
        1.0 - stepped as f64 / all as f64
    }

    #[test]
    fn skipping_untouched_islands_changes_no_bit() {
        assert!(skipping_matches_a_full_pass(scenes::wandering(600)) > 0.5);
        skipping_matches_a_full_pass(scenes::mosh_pit());
        skipping_matches_a_full_pass(scenes::riot(600, 1));
    }
}
