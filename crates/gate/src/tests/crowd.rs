//! A crowd that moves by a formula, so that the truth about any tick is at hand.

use std::rc::Rc;

use quayside_world::{Body, BodyId, Bounds, Place, PlayerRole, Tick, Venue, units};

#[derive(Clone)]
pub struct Crowd {
    pub venue: Venue,
    /// By id. Each circles its place at a run or less.
    pub homes: Vec<(BodyId, Place)>,
    /// The first so many.
    pub performers: u32,
    /// Where they are in each tick, in place of circling.
    pub motion: Option<Rc<dyn Fn(Tick) -> Vec<Body>>>,
}

impl Crowd {
    /// Scatters so many bodies over each rectangle, in metres.
    pub fn scattered(seed: u64, first_id: u32, groups: &[(usize, [f64; 4])]) -> Crowd {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut places = Vec::new();
        for &(count, rect) in groups {
            let Bounds { min, max } = Bounds::from_metres(rect);
            places.extend(
                (0..count).map(|_| Place { x: random.i32(min.x..=max.x), y: random.i32(min.y..=max.y) }),
            );
        }
        random.shuffle(&mut places);
        let size = Bounds::around(places.iter().copied()).unwrap().grown(units(2.0)).max;
        let venue = Venue::hall(size, Vec::new());
        Crowd { venue, homes: (first_id..).map(BodyId).zip(places).collect(), performers: 0, motion: None }
    }

    pub fn at(&self, tick: Tick) -> Vec<Body> {
        if let Some(motion) = &self.motion {
            return motion(tick);
        }
        self.homes
            .iter()
            .map(|&(id, home)| Body::arrive(id, circling(id, home, tick)).in_role(self.role_of(id)))
            .collect()
    }

    pub fn role_of(&self, body: BodyId) -> PlayerRole {
        if body.0 <= self.performers { PlayerRole::Performer } else { PlayerRole::Fan }
    }

    /// Lots are strips of the venue, from west to east.
    pub fn lot_of(&self, index: usize, lots: usize) -> usize {
        self.homes[index].1.x as usize * lots / (self.venue.size.x as usize + 1)
    }
}

fn circling(id: BodyId, home: Place, tick: Tick) -> Place {
    let metres_a_second = f64::from(id.0 % 7) * 0.4;
    let angle = f64::from(id.0 % 1000) + tick.0 as f64 / 30.0 * metres_a_second;
    Place { x: (home.x + units(angle.cos())).max(0), y: (home.y + units(angle.sin())).max(0) }
}
