//! Moves a large crowd on several threads, in strips. Each strip finds its own bodies, so no thread waits for a cut.

use std::ops::Range;

use quayside_world::{Axis, Body, Bounds, Ground, Piece, REACH, Solver, World};

/// So many bodies are enough to show where a crowd is.
const SAMPLE: usize = 1024;

pub type Task<'a> = Box<dyn FnOnce() + Send + 'a>;

/// What a [`crate::Replayer`]'s owner lends it.
#[derive(Clone, Copy)]
pub struct Threads {
    pub most: usize,
    /// No thread is given fewer.
    pub bodies_each: usize,
    /// Does these side by side, and returns when all are done.
    pub run: fn(Vec<Task>),
}

#[derive(Default)]
pub(crate) struct Strips {
    pub threads: Option<Threads>,
    solvers: Vec<Solver>,
}

impl Strips {
    /// The first half of the world's next tick. It comes to the same bits in any number of strips.
    pub fn advance(&mut self, world: &mut World) {
        let count = self.threads.map_or(1, |it| it.most.min(world.bodies().len() / it.bodies_each));
        let Some(threads) = self.threads.filter(|_| count > 1) else { return drop(world.advance()) };
        let (crowd, ground, mut pieces) = (world.bodies(), world.ground(), vec![Piece::default(); count]);
        let (axis, strips) = divide(crowd, count);
        self.solvers.resize_with(count, Solver::default);
        let tasks = pieces.iter_mut().zip(&mut self.solvers).zip(strips).map(|((piece, solver), strip)| {
            Box::new(move || *piece = advance_strip(crowd, (axis, strip), ground, solver)) as Task
        });
        (threads.run)(tasks.collect());
        _ = world.gather(&pieces);
    }
}

/// An axis, and stretches of it that hold about as many bodies each. Every place is in just one.
fn divide(crowd: &[Body], count: usize) -> (Axis, Vec<Range<i64>>) {
    let sample = crowd.iter().step_by(crowd.len().div_ceil(SAMPLE)).map(Body::place);
    let axis = Bounds::around(sample.clone()).expect("there are bodies").longer_axis();
    let mut along = Vec::from_iter(sample.map(|place| i64::from(place.along(axis))));
    along.sort_unstable();
    let edge = |nth| match nth {
        0 => i32::MIN.into(),
        _ if nth == count => i64::from(i32::MAX) + 1,
        _ => along[along.len() * nth / count],
    };
    (axis, (0..count).map(|nth| edge(nth)..edge(nth + 1)).collect())
}

fn advance_strip(
    crowd: &[Body],
    (axis, strip): (Axis, Range<i64>),
    ground: &Ground,
    solver: &mut Solver,
) -> Piece {
    let (mut own, mut halo) = (Vec::new(), Vec::new());
    let within_reach = strip.start - i64::from(REACH)..strip.end + i64::from(REACH);
    for (index, body) in (0..).zip(crowd) {
        match i64::from(body.place().along(axis)) {
            along if strip.contains(&along) => own.push(index),
            along if within_reach.contains(&along) => halo.push(index),
            _ => {}
        }
    }
    let mut piece = Piece::new(crowd, &own, &halo);
    piece.advance(ground, solver);
    piece
}

#[cfg(test)]
mod tests {
    use quayside_world::scenes::{Movement, Scene};
    use quayside_world::{Events, Place, Tick, Venue};

    use super::*;

    fn in_turn(tasks: Vec<Task>) {
        assert!(tasks.len() > 1);
        tasks.into_iter().for_each(|task| task());
    }

    fn digests(mut scene: Scene, threads: Option<Threads>) -> Vec<quayside_world::Digest> {
        let mut world =
            World::restore(Tick(0), Default::default(), scene.venue.clone(), scene.bodies.clone());
        let mut strips = Strips { threads, ..Strips::default() };
        let step = |_| {
            scene.step();
            strips.advance(&mut world);
            world.resume().act(Events { inputs: scene.inputs(), ..Events::default() })
        };
        (0..30).map(step).collect()
    }

    #[test]
    fn a_crowd_that_presses_comes_to_the_same_digests_in_any_number_of_strips() {
        let pressing = || {
            let mut scene = Scene::new(Venue::plaza(), 7);
            let role = Movement::Press { to: Place::from_metres(100.0, 10.0) }.into();
            scene.fill(Bounds::from_metres([88.0, 10.0, 112.0, 22.0]), 1200, role);
            scene.run(2.0);
            scene
        };
        for most in [2, 7] {
            let threads = Threads { most, bodies_each: 100, run: in_turn };
            assert_eq!(digests(pressing(), Some(threads)), digests(pressing(), None));
        }
    }

    #[test]
    fn a_crowd_on_one_spot_leaves_some_strips_empty_and_loses_nobody() {
        let heap = || {
            let mut scene = Scene::new(Venue::plaza(), 7);
            (0..12).for_each(|_| scene.add(Place::from_metres(50.0, 100.0), Default::default()));
            scene
        };
        assert_eq!(
            digests(heap(), Some(Threads { most: 4, bodies_each: 1, run: in_turn })),
            digests(heap(), None)
        );
    }
}
