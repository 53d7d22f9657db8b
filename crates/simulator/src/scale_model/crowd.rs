//! A crowd that is already in place and cut into lots, and what each of its players does.

use std::f64::consts::{PI, TAU};

use quayside_cluster::protocol::ids::LotId;
use quayside_placement::{PlanInput, Planner, Sizer, Sizing, survey};
use quayside_world::scenes::{Movement, Scene};
use quayside_world::{Body, BodyId, Bounds, Intent, Place, Solver, Stance, Tick, Venue};
use rand::SeedableRng;
use rand::seq::SliceRandom;

use crate::SimRng;

/// Bodies to a square metre in the pit, and how far apart that puts them along and between its rows.
const PIT_DENSITY: f64 = 6.4;
const PIT_SPACING: [f64; 2] = [0.425, 0.368];

pub struct Crowd {
    pub venue: Venue,
    pub lots: Vec<Vec<Body>>,
    pub fans: Vec<Fan>,
}

#[derive(Clone, Copy)]
pub struct Fan {
    pub body: BodyId,
    /// Towards the stage, if they are in the pit.
    presses: Option<u8>,
}

impl Crowd {
    /// Two fifths press in a half disc. The rest wander behind it, one to a square metre. Ids say nothing of places.
    pub fn of(count: usize, sizing: Sizing) -> Crowd {
        let in_the_pit = count * 2 / 5;
        let radius = (in_the_pit as f64 / PIT_DENSITY * 2.0 / PI).sqrt();
        let (width, edge) = ((count as f64).sqrt(), radius + 8.0);
        let depth = edge + (count - in_the_pit) as f64 / (width - 2.0) + 1.0;
        let plaza = Bounds::from_metres([1.0, edge, width - 1.0, depth - 1.0]);
        let venue = Venue::hall(Place::from_metres(width, depth), Default::default());

        let mut wanderers = Scene::new(venue.clone(), 1);
        wanderers.fill(plaza, count - in_the_pit, Default::default());
        let presser = |[x, y]: [f64; 2]| {
            (Place::from_metres(width / 2.0 + x, y), Some(((-y).atan2(-x) / TAU * 256.0) as i32 as u8))
        };
        let mut all = Vec::from_iter(pit(radius).into_iter().take(in_the_pit).map(presser));
        all.extend(wanderers.bodies.iter().map(|it| (it.place(), None)));
        all.shuffle(&mut SimRng::seed_from_u64(1));

        let (mut scene, to) = (Scene::new(venue.clone(), 1), Place::from_metres(width / 2.0, 0.0));
        for &(place, presses) in &all {
            scene.add(
                place,
                presses.map_or(Movement::Wander { area: plaza }, |_| Movement::Press { to }).into(),
            );
        }
        scene.run(1.0);
        let fans = scene.bodies.iter().zip(all).map(|(body, (_, presses))| Fan { body: body.id, presses });
        Crowd { venue, fans: fans.collect(), lots: cut(&scene, sizing) }
    }
}

/// Places in rows, the nearest to the stage first.
fn pit(radius: f64) -> Vec<[f64; 2]> {
    let reach = (radius / PIT_SPACING[1]) as i64 + 2;
    let grid = (0..reach).flat_map(|row| (-reach..reach).map(move |column| (row, column)));
    let mut places = Vec::from_iter(grid.map(|(row, column)| {
        let [dx, dy, ..] = mix((row << 20 ^ column) as u64).to_le_bytes().map(|by| f64::from(by) / 1500.0);
        let across = column as f64 + (row % 2) as f64 / 2.0 + dx;
        [across * PIT_SPACING[0], (row as f64 + 0.7 + dy) * PIT_SPACING[1]]
    }));
    places.sort_by(|a, b| a[0].hypot(a[1]).total_cmp(&b[0].hypot(b[1])));
    places
}

/// As a director would.
fn cut(scene: &Scene, sizing: Sizing) -> Vec<Vec<Body>> {
    let (count, mut solver) = (scene.bodies.len(), Solver::default());
    solver.advance(&scene.ground, &mut scene.bodies.clone(), count);
    let mut surveys = vec![survey(LotId(0), Tick(6), &scene.bodies, count, solver.touches())];
    let mut sizer = Sizer::new(sizing);
    let (fits, wanted) = (sizer.weigh(&mut surveys, usize::MAX), sizer.lots(count, usize::MAX, 0));
    let (mut lot_of, mut lots) = (vec![0; count], vec![Vec::new(); wanted]);
    let plan =
        Planner::default().plan(PlanInput { surveys, lots: wanted, sizing, fits, ..PlanInput::default() });
    for handoff in &plan.handoffs {
        handoff.bodies.iter().for_each(|body| lot_of[body.0 as usize - 1] = handoff.taker.index());
    }
    scene.bodies.iter().zip(lot_of).for_each(|(body, lot)| lots[lot].push(*body));
    lots.retain(|lot| !lot.is_empty());
    lots
}

impl Fan {
    /// A number that depends only on who they are and on the `question`, so both of their gates draw the same.
    pub fn draw(&self, question: u64) -> u64 {
        mix(mix(self.body.0.into()) ^ question)
    }

    /// Wanderers turn every ten seconds. Six in ten jump on the beat, and one in ten shoves now and then.
    pub fn intent(&self, tick: Tick) -> Intent {
        let (who, whim) = (self.draw(0), self.draw(tick.0));
        let intent = match self.presses {
            Some(heading) => Intent::new(Stance::Press, heading.wrapping_add(u8::from(whim % 8 == 0)), 255),
            None => Intent::new(Stance::Walk, self.draw((tick.0 + who % 300) / 300) as u8, 67),
        };
        match who % 10 {
            ..6 if tick.0 * 128 % 1800 < 128 => intent.and_jump(),
            9 if whim % 60 == 0 => intent.and_shove(),
            _ => intent,
        }
    }
}

fn mix(x: u64) -> u64 {
    let x = (x ^ x >> 31).wrapping_add(0x9e37_79b9_7f4a_7c15).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    (x ^ x >> 29).wrapping_mul(0x94d0_49bb_1331_11eb) >> 8
}
