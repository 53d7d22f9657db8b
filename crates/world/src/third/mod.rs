//! Version 3 of the rules, which build 0b08bf4 had. It is kept so that `upgrade` can step the last ticks of such a
//! world as they were final.
//!
//! It has another body, other legs, other contacts and another ground than later versions, so it stands apart, as plain
//! code for one thread. **Nothing here may change**, not even the order of a sum. `git show 0b08bf4:docs/physics.md`
//! explains it, and `tests.rs` holds it to that build's bits.

mod arms;
mod body;
mod contact;
mod ground;
mod mover;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use crate::{BodyId, Digest, Input, Place, StateSum, Tick, Venue, units};
pub use body::Body;
use mover::Mover;

const MAX_MOVE: i32 = units(0.2) & !1;
const FURTHEST: i32 = i32::MAX - units(16.0);
const PAIR_REACH: i32 = units(1.25);

pub struct World {
    pub tick: Tick,
    pub digest: Digest,
    /// Only its size and blocks count.
    pub venue: Venue,
    /// By id.
    pub bodies: Vec<Body>,
}

impl World {
    /// Steps the next tick. `inputs` are sorted.
    pub fn step(
        &mut self,
        joins: &[(BodyId, Place)],
        leaves: &[BodyId],
        venue: Option<&Venue>,
        inputs: &[Input],
    ) {
        self.advance();
        self.bodies.retain(|body| !leaves.contains(&body.id));
        self.bodies.extend(joins.iter().map(|&(id, place)| Body::arrive(id, place)));
        self.bodies.sort_by_key(|body| body.id);
        venue.inspect(|venue| self.venue.clone_from(venue));
        for body in &mut self.bodies {
            let later = &inputs[inputs.partition_point(|input| input.body < body.id)..];
            body.act(&later[..later.partition_point(|input| input.body == body.id)]);
        }
        self.tick = self.tick.next();
        self.digest = self.digest.then(self.tick, StateSum(Body::sum(&self.bodies)));
    }

    fn advance(&mut self) {
        let pairs = self.pairs();
        let mut movers = Vec::from_iter(self.bodies.iter().map(|body| Mover::of(body, &self.venue)));
        for _ in 0..mover::SUBSTEPS {
            movers.iter_mut().for_each(|mover| mover.load = Default::default());
            for &pair in &pairs {
                let [a, b] = movers.get_disjoint_mut(pair).expect("a pair is of two bodies");
                contact::press(a, b);
                arms::reach(a, b);
                arms::reach(b, a);
            }
            movers.iter_mut().for_each(Mover::step);
        }
        self.bodies = movers.into_iter().map(Mover::finish).collect();
    }

    fn pairs(&self) -> Vec<[usize; 2]> {
        let cell = |body: &Body| [body.x, body.y].map(|at| at.div_euclid(PAIR_REACH));
        let (sweeps, mut pairs) = (Vec::from_iter(self.bodies.iter().map(sweep)), Vec::new());
        let may_touch = |a: usize, b: usize| {
            let ([ax, ay, a_radius], [bx, by, b_radius]) = (sweeps[a], sweeps[b]);
            let [dx, dy, reach] = [ax - bx, ay - by, a_radius + b_radius].map(|units| units as f32);
            let (a, b) = (&self.bodies[a], &self.bodies[b]);
            (a.x - b.x).abs().max((a.y - b.y).abs()) <= PAIR_REACH && dx * dx + dy * dy <= reach * reach
        };
        let mut earlier = BTreeMap::<[i32; 2], Vec<usize>>::new();
        for (a, [x, y]) in self.bodies.iter().map(cell).enumerate() {
            let around = (x - 1..=x + 1).flat_map(|x| earlier.range([x, y - 1]..=[x, y + 1]));
            pairs.extend(around.flat_map(|(_, all)| all).filter(|&&b| may_touch(a, b)).map(|&b| [a, b]));
            earlier.entry([x, y]).or_default().push(a);
        }
        pairs
    }
}

/// The centre and radius of a circle around a body's path and whatever it reaches for.
fn sweep(body: &Body) -> [i32; 3] {
    let [east, north] = [0, 1].map(|axis| i32::from(body.velocity[axis]) >> 1);
    let (x, y) = (east ^ east >> 31, north ^ north >> 31);
    let radius = body.full_radius() + units(0.004) + x.max(y) + x.min(y) / 2 + arms::span(body);
    [body.x + east, body.y + north, radius]
}
