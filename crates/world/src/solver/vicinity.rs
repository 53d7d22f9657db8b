//! Leaves out the bodies that are too far from a solver's own to matter, before much is spent on them.

use fearless_simd::Simd;

use super::sweep::measure;
use super::{HALO_DEPTH, REACH, Sweep};
use crate::{Body, Bounds, Place};

#[derive(Default)]
pub struct Vicinity {
    members: Vec<Sweep>,
}

impl Vicinity {
    /// The sweeps of `bodies[..own]` and of a little more than their halo. Works outward, one ring of pairs at a time.
    #[inline(always)]
    pub fn select<S: Simd>(&mut self, simd: S, bodies: &[Body], own: usize) -> &[Sweep] {
        self.members.clear();
        self.members.extend((0..own as u32).map(Sweep::unmeasured));
        if own < bodies.len()
            && let Some(near) = Bounds::around(bodies[..own].iter().map(Body::place))
        {
            let (near, others) = (near.grown(REACH), bodies[own..].iter().zip(own as u32..));
            let others = others.filter(|(body, _)| near.contains(body.place()));
            self.members.extend(others.map(|(_, index)| Sweep::unmeasured(index)));
        }
        measure(simd, bodies, &mut self.members);
        if self.members.len() == own {
            return &self.members;
        }
        let (mut ring, mut kept) = (0, own);
        for _ in 0..HALO_DEPTH {
            let Some(cover) = Cover::of(&self.members[ring..kept]) else { break };
            ring = kept;
            let rest = &mut self.members[ring..];
            let close = sift(rest, |bounds| cover.bounds.meets(bounds));
            kept += sift(&mut rest[..close], |bounds| cover.meets(bounds));
        }
        &self.members[..kept]
    }
}

/// Moves those whose sweeps pass `test` to the front, and counts them. Who will cannot be foreseen, so nothing
/// here branches on it.
#[inline(always)]
fn sift(members: &mut [Sweep], test: impl Fn(Bounds) -> bool) -> usize {
    let mut count = 0;
    for at in 0..members.len() {
        let passes = test(members[at].bounds());
        members.swap(count, at);
        count += usize::from(passes);
    }
    count
}

/// A coarse picture of the ground that some bodies sweep, 64 pixels square.
struct Cover {
    bounds: Bounds,
    /// A pixel is 2 to this power units wide.
    shift: u32,
    rows: [u64; 64],
}

impl Cover {
    /// Finer pixels would cost more to paint than they save.
    const FINEST: u32 = 14;

    #[inline(always)]
    fn of(members: &[Sweep]) -> Option<Cover> {
        let bounds = members.iter().map(|member| member.bounds()).reduce(Bounds::union)?;
        let extent = bounds.max.x.abs_diff(bounds.min.x).max(bounds.max.y.abs_diff(bounds.min.y));
        let shift = (u32::BITS - (extent / 64).leading_zeros()).max(Cover::FINEST);
        let mut cover = Cover { bounds, shift, rows: [0; 64] };
        for member in members {
            let (rows, columns) = cover.pixels(member.bounds());
            each_row(rows, |row| cover.rows[row] |= columns);
        }
        Some(cover)
    }

    #[inline(always)]
    fn meets(&self, bounds: Bounds) -> bool {
        let ((rows, columns), mut painted) = (self.pixels(bounds), 0);
        each_row(rows, |row| painted |= self.rows[row]);
        painted & columns != 0
    }

    #[inline(always)]
    fn pixels(&self, bounds: Bounds) -> ([usize; 2], u64) {
        let pixel = |at: i32, min: i32| (at.max(min).abs_diff(min) >> self.shift).min(63) as usize;
        let at = |place: Place| (pixel(place.x, self.bounds.min.x), pixel(place.y, self.bounds.min.y));
        let ((west, south), (east, north)) = (at(bounds.min), at(bounds.max));
        ([south, north], (u64::MAX << west) & (u64::MAX >> (63 - east)))
    }
}

/// Visits each row at least once. Nearly every sweep spans three or fewer, and then there is no loop to mispredict.
#[inline(always)]
fn each_row([south, north]: [usize; 2], mut visit: impl FnMut(usize)) {
    if north - south <= 2 {
        visit(south);
        visit(south.midpoint(north));
        visit(north);
    } else {
        (south..=north).for_each(visit);
    }
}
