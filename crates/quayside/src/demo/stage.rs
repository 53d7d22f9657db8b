//! Where the stage is, so that one script fits any venue.

use quayside_world::{Bounds, Venue, Zone, metres};

/// The stage that a venue with none is given, along its south wall.
const MAKESHIFT_METRES: [f64; 2] = [24.0, 6.0];

/// Places are given in metres *across* and *out* from the middle of its front edge.
#[derive(Clone, Copy)]
pub struct Stage {
    front: [f64; 2],
    /// Toward the crowd, along one axis.
    ahead: [f64; 2],
    pub width: f64,
    pub depth: f64,
    venue: [f64; 2],
}

impl Stage {
    /// It is the zone called "stage", which is added if there is none. As on the page, a long side faces the middle.
    pub fn set_up(venue: &mut Venue) -> Stage {
        let size = [venue.size.x, venue.size.y].map(metres);
        let (half, deep) = (MAKESHIFT_METRES[0].min(size[0]) / 2.0, MAKESHIFT_METRES[1].min(size[1] / 4.0));
        let makeshift = Bounds::from_metres([size[0] / 2.0 - half, 0.0, size[0] / 2.0 + half, deep]);
        let Bounds { min, max } = venue.zones.entry("stage".into()).or_insert(Zone::stage(makeshift)).rect;
        let sides = [max.x - min.x, max.y - min.y].map(metres);
        let mut front = [metres(min.x) + sides[0] / 2.0, metres(min.y) + sides[1] / 2.0];
        let (axis, mut ahead) = (usize::from(sides[0] >= sides[1]), [0.0; 2]);
        ahead[axis] = if front[axis] < size[axis] / 2.0 { 1.0 } else { -1.0 };
        front[axis] += ahead[axis] * sides[axis] / 2.0;
        Stage { front, ahead, width: sides[1 - axis], depth: sides[axis], venue: size }
    }

    /// The nearest point to that which is in the venue.
    pub fn point(self, [across, out]: [f64; 2]) -> [f64; 2] {
        let aside = [self.ahead[1], -self.ahead[0]];
        [0, 1].map(|axis| {
            let at = self.front[axis] + across * aside[axis] + out * self.ahead[axis];
            (at.clamp(0.0, self.venue[axis]) * 10.0).floor() / 10.0
        })
    }

    pub fn rect(self, [left, near, right, far]: [f64; 4]) -> [f64; 4] {
        let ([x0, y0], [x1, y1]) = (self.point([left, near]), self.point([right, far]));
        let span = |one: f64, other: f64| {
            let low = one.min(other).min(one.max(other) - 0.2).max(0.0);
            (low, one.max(other).max(low + 0.2))
        };
        let ((west, east), (south, north)) = (span(x0, x1), span(y0, y1));
        [west, south, east, north]
    }
}
