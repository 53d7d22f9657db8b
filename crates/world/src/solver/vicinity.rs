//! Leaves out the bodies that are too far from a solver's own to matter, before much is spent on them.

use super::{HALO_DEPTH, REACH, Sweep};
use crate::{Body, Bounds, Place};

/// A body that is to be stepped.
#[derive(Clone, Copy)]
pub struct Member {
    pub index: u32,
    pub sweep: Sweep,
}

#[derive(Default)]
pub struct Vicinity {
    members: Vec<Member>,
}

impl Vicinity {
    /// `bodies[..own]` and a little more than their halo. Works outward, one ring of pairs at a time.
    #[inline(always)]
    pub fn select(&mut self, bodies: &[Body], own: usize) -> &[Member] {
        self.members.clear();
        for (index, body) in (0..).zip(&bodies[..own]) {
            self.members.push(Member { index, sweep: Sweep::of(body) });
        }
        if own == 0 || own == bodies.len() {
            return &self.members;
        }
        let near = Bounds::around(bodies[..own].iter().map(Body::place)).expect("it has bodies").grown(REACH);
        for (index, body) in
            (own as u32..).zip(&bodies[own..]).filter(|(_, body)| near.contains(body.place()))
        {
            self.members.push(Member { index, sweep: Sweep::of(body) });
        }

        let (mut ring, mut kept) = (0, own);
        for _ in 0..HALO_DEPTH {
            let Some(cover) = Cover::of(&self.members[ring..kept]) else { break };
            ring = kept;
            for other in ring..self.members.len() {
                let meets = cover.meets(self.members[other].sweep.bounds());
                self.members.swap(kept, other);
                kept += usize::from(meets);
            }
        }
        &self.members[..kept]
    }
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
    fn of(members: &[Member]) -> Option<Cover> {
        let bounds = members.iter().map(|member| member.sweep.bounds()).reduce(Bounds::union)?;
        let extent = bounds.max.x.abs_diff(bounds.min.x).max(bounds.max.y.abs_diff(bounds.min.y));
        let shift = (u32::BITS - (extent / 64).leading_zeros()).max(Cover::FINEST);
        let mut cover = Cover { bounds, shift, rows: [0; 64] };
        for member in members {
            let (rows, columns) = cover.pixels(member.sweep.bounds());
            cover.rows[rows].iter_mut().for_each(|row| *row |= columns);
        }
        Some(cover)
    }

    #[inline(always)]
    fn meets(&self, bounds: Bounds) -> bool {
        self.bounds.meets(bounds) && {
            let (rows, columns) = self.pixels(bounds);
            self.rows[rows].iter().fold(0, |all, row| all | row) & columns != 0
        }
    }

    #[inline(always)]
    fn pixels(&self, bounds: Bounds) -> (std::ops::Range<usize>, u64) {
        let pixel = |at: i32, min: i32| (at.max(min).abs_diff(min) >> self.shift).min(63) as usize;
        let at = |place: Place| (pixel(place.x, self.bounds.min.x), pixel(place.y, self.bounds.min.y));
        let ((west, south), (east, north)) = (at(bounds.min), at(bounds.max));
        (south..north + 1, (u64::MAX << west) & (u64::MAX >> (63 - east)))
    }
}
