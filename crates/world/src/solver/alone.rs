//! The first half of a tick for one body with nobody about, by which a client predicts its player. No step depends on this.

use fearless_simd::{Level, dispatch, prelude::*};
use fearless_simd_macros::simd;

use super::mover::{self, Mover, UNEVEN, Walker};
use super::{HALO_DEPTH, Leeway, Load, arms};
use crate::batch::Batch;
use crate::body::FURTHEST;
use crate::lanes::{self, WIDEST};
use crate::{Body, Ground, MAX_MOVE};

impl Body {
    /// What [`Solver::advance`](super::Solver::advance) does to an upright body that touches nobody, to the bit. It needs no
    /// scratch space, and none of the code for pairs.
    pub fn advance_alone(&mut self, ground: &Ground) {
        dispatch!(Level::new(), simd => advance(simd, self, ground));
    }

    /// After a push that has moved it by so many units east and north, and sped it by so many units a tick.
    pub fn pushed(mut self, by: [i32; 2], sped: [i32; 2]) -> Body {
        let moved = |at: i32, by: i32| at.saturating_add(by).clamp(0, FURTHEST);
        (self.x, self.y) = (moved(self.x, by[0]), moved(self.y, by[1]));
        for (speed, gain) in self.velocity.iter_mut().zip(sped) {
            *speed = gain.saturating_add((*speed).into()).clamp(-MAX_MOVE, MAX_MOVE) as i16;
        }
        self
    }

    /// As if it stood on something at this height.
    pub fn held_at(mut self, z: i32) -> Body {
        (self.velocity[2], self.aloft) = (0, 0);
        self.at_elevation(z)
    }
}

#[simd]
fn advance<S: Simd>(simd: S, body: &mut Body, ground: &Ground) {
    let (mut movers, mut loads) = ([Mover::default(); WIDEST], [Load::default(); WIDEST]);
    let batch = Batch::of(simd, std::slice::from_ref(body));
    lanes::store::<S, _, 8>(Mover::columns(&batch), &mut movers);
    let mut footing = Walker::unless_level(0, body, ground);
    let floor = *footing.as_ref().unwrap_or(&UNEVEN);
    for _ in 0..HALO_DEPTH {
        loads[0] = Load::default();
        mover::step(simd, &mut movers, &loads, batch.mass_sixteenths(), S::i32s::splat(simd, floor));
        if let Err(walker) = &mut footing {
            walker.walk(&mut movers[0], &mut loads[0], &Leeway::FREE, ground);
        }
    }
    movers[0].store(floor, &loads[0], ground.rules(), body);
    body.marks.set_calm(ground.is_calm(body.place(), body.z));
    arms::recline(body, &loads[0]);
    if let Err(walker) = &footing {
        walker.store(body, ground);
    }
}

#[cfg(test)]
mod tests {
    use crate::digest::mix;
    use crate::{Body, BodyId, Ground, Input, InputNumber, Intent, Place, Solver, Venue};

    #[test]
    fn a_body_alone_moves_as_the_solver_moves_it_over_steps_and_under_ceilings() {
        let hall = "size = [8, 6]
            blocks = [{ rect = [0, 0, 3, 3], height = 0.2 }, { rect = [0, 0, 2, 2], height = 0.45 },
                      { rect = [5, 0, 6, 4], height = 1.2 }, { rect = [2, 4, 8, 6], height = 2.4, underside = 2 }]";
        let ground = Ground::new(&Venue::from_toml("", hall).unwrap());
        let (mut body, mut solver) =
            (Body::grown(BodyId(7), Place::from_metres(4.0, 3.0)), Solver::default());
        let mut highest = 0;
        for tick in 1..20_000u32 {
            let mut twin = [body];
            solver.advance(&ground, &mut twin, 1);
            body.advance_alone(&ground);
            assert_eq!(body, twin[0], "tick {tick}");
            let intent: Intent = bytemuck::cast(mix(tick.into()) as u32);
            let input = Input { body: body.id, number: InputNumber(tick), intent };
            body.act(&[input][..usize::from(tick % 23 == 0)]);
            highest = highest.max(body.elevation());
        }
        assert!(highest > crate::units(0.6), "it never jumped on the upper step");
    }
}
