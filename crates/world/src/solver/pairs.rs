//! Which pairs of bodies may touch during a tick.

use crate::{Body, Bounds, REACH, units};

/// No pair is further apart than this on either ground axis.
pub const PAIR_REACH: i32 = units(1.25);
/// Room for what forces add to a body's path within the tick.
const SKIN: i32 = units(0.005);

/// The pair test. It is symmetric, and reads the two bodies alone.
pub fn may_touch(a: &Body, b: &Body) -> bool {
    if a.x.abs_diff(b.x).max(a.y.abs_diff(b.y)) > PAIR_REACH.unsigned_abs() {
        return false;
    }
    let closing = |axis: usize| (i64::from(a.velocity[axis]) - i64::from(b.velocity[axis])).abs();
    let reach = i64::from(a.radius() + b.radius() + 2 * SKIN) + closing(0) + closing(1);
    let (dx, dy) = (i64::from(a.x - b.x), i64::from(a.y - b.y));
    dx * dx + dy * dy <= reach * reach
}

#[derive(Default)]
pub struct Pairs {
    /// Row, x and index.
    sorted: Vec<(i32, i32, u32)>,
    list: Vec<[u32; 2]>,
}

impl Pairs {
    pub fn find(&mut self, bodies: &[Body], own: usize) {
        self.list.clear();
        let Some(near) = Bounds::around(bodies[..own].iter().map(Body::place)) else { return };
        let near = near.grown(REACH);
        self.sorted.clear();
        let within = bodies.iter().zip(0..).filter(|(body, _)| near.contains(body.place()));
        self.sorted.extend(within.map(|(body, i)| (body.y.div_euclid(PAIR_REACH), body.x, i)));
        self.sorted.sort_unstable();
        let mut above = 0;
        for (at, &(row, x, a)) in self.sorted.iter().enumerate() {
            let (west, east) = (x.saturating_sub(PAIR_REACH), x.saturating_add(PAIR_REACH));
            above += self.sorted[above..].iter().take_while(|e| (e.0, e.1) < (row + 1, west)).count();
            let beside = self.sorted[at + 1..].iter().take_while(|e| (e.0, e.1) <= (row, east));
            let over = self.sorted[above..].iter().take_while(|e| (e.0, e.1) <= (row + 1, east));
            let close = beside.chain(over).filter(|e| may_touch(&bodies[a as usize], &bodies[e.2 as usize]));
            self.list.extend(close.map(|e| [a, e.2]));
        }
    }

    pub fn list(&self) -> &[[u32; 2]] {
        &self.list
    }
}
