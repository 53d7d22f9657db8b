//! One convex thing that a body can meet: a block, a slab, or a zone that is closed to it.

use crate::{Block, Bounds, Footing, Place, PlayerRole, Slab, UNITS_PER_METRE, Zone, units};

use super::STEP;

/// The top of what nobody gets over.
const SKY: i32 = i32::MAX;
/// Rounding may leave so much between two slabs that were one.
const SEAM: i32 = units(0.002);

#[derive(Clone, Debug)]
pub(super) struct Solid {
    pub bounds: Bounds,
    /// The most that its top reaches.
    pub highest: i32,
    pub footing: Footing,
    pub is_zone: bool,
    /// A bit for each role that it lets through.
    admits: u8,
    /// None if it is all of its bounds.
    edges: Vec<Edge>,
    /// Of its top, at the start of the first edge.
    height: i32,
    slope: [i32; 2],
}

#[derive(Clone, Copy, Debug)]
struct Edge {
    from: Place,
    /// Of length 1. The inside is on its left.
    along: [f64; 2],
    length: f64,
}

/// How far a disc is into something, seen from above.
#[derive(Clone, Copy, Debug)]
pub(super) struct Intrusion {
    pub depth: i32,
    /// The shortest way out.
    pub out: [f32; 2],
    /// The height of the point of its top that is nearest to the disc's centre.
    pub top: i32,
}

impl Intrusion {
    /// The ways out through each of a rectangle's faces: west, east, south and north.
    pub fn exits(Place { x, y }: Place, radius: i32, rect: Bounds) -> [Intrusion; 4] {
        let exit = |a: i32, b: i32, out| Intrusion {
            depth: a.saturating_sub(b).saturating_add(radius),
            out,
            top: SKY,
        };
        [
            exit(x, rect.min.x, [-1.0, 0.0]),
            exit(rect.max.x, x, [1.0, 0.0]),
            exit(y, rect.min.y, [0.0, -1.0]),
            exit(rect.max.y, y, [0.0, 1.0]),
        ]
    }

    /// Whether the centre of a disc of this radius is over it.
    pub fn is_underfoot(self, radius: i32) -> bool {
        self.depth >= radius - SEAM
    }

    /// Whether it is too high to step onto from `z`.
    pub fn bars(self, z: i32) -> bool {
        self.top > z.saturating_add(STEP)
    }

    pub fn has_a_top(self) -> bool {
        self.top != SKY
    }
}

impl Edge {
    fn all(corners: &[Place]) -> Vec<Edge> {
        let edge = |(&from, &to): (&Place, &Place)| {
            let [x, y] = between(from, to);
            let length = (x * x + y * y).sqrt();
            Edge { from, along: [x / length, y / length], length }
        };
        corners.iter().zip(corners.iter().cycle().skip(1)).map(edge).collect()
    }

    /// How far outside its line a place is.
    #[inline]
    fn beyond(&self, place: Place) -> f64 {
        let [x, y] = between(self.from, place);
        x * self.along[1] - y * self.along[0]
    }
}

impl Solid {
    pub fn block(&Block { rect, height }: &Block) -> Solid {
        let height = height.min(crate::body::FURTHEST);
        let footing = if height <= STEP { Footing::Floor } else { Footing::Perch };
        Solid {
            bounds: rect,
            highest: height,
            footing,
            is_zone: false,
            admits: 0,
            edges: Vec::new(),
            height,
            slope: [0, 0],
        }
    }

    pub fn slab(slab: &Slab) -> Solid {
        let (height, slope) =
            if slab.footing == Footing::Wall { (SKY, [0, 0]) } else { (slab.height, slab.slope) };
        let (bounds, edges) = (slab.bounds(), Edge::all(&slab.corners));
        let solid = Solid {
            bounds,
            highest: height,
            footing: slab.footing,
            is_zone: false,
            admits: 0,
            edges,
            height,
            slope,
        };
        Solid {
            highest: slab.corners.iter().map(|&corner| solid.top(corner)).fold(height, i32::max),
            ..solid
        }
    }

    pub fn zone(zone: &Zone) -> Solid {
        let admits = zone.admits.iter().fold(0, |bits, &role| bits | bit(role));
        let (bounds, edges) = (zone.rect, Edge::all(&zone.outline));
        Solid {
            bounds,
            highest: SKY,
            footing: Footing::Wall,
            is_zone: true,
            admits,
            edges,
            height: SKY,
            slope: [0, 0],
        }
    }

    pub fn admits(&self, role: PlayerRole) -> bool {
        self.admits & bit(role) != 0
    }

    pub fn may_have_corner_in(&self, area: Bounds) -> bool {
        let Bounds { min, max } = self.bounds;
        let corners = [min, max, Place { x: min.x, y: max.y }, Place { x: max.x, y: min.y }];
        !self.edges.is_empty() || corners.into_iter().any(|corner| area.contains(corner))
    }

    pub fn is_level(&self) -> bool {
        self.slope == [0, 0]
    }

    /// The height of its top's plane.
    #[inline]
    pub fn top(&self, at: Place) -> i32 {
        let Some(first) = self.edges.first().filter(|_| !self.is_level()) else { return self.height };
        let [x, y] = between(first.from, at);
        let rise = (x * f64::from(self.slope[0]) + y * f64::from(self.slope[1])) / f64::from(UNITS_PER_METRE);
        self.height.saturating_add(rise as i32)
    }

    /// The most that its top reaches under a straight way that meets it.
    pub fn highest_along(&self, from: Place, to: Place) -> i32 {
        let (mut enters, mut leaves) = (0.0f64, 1.0f64);
        for (start, end) in self.edges.iter().map(|edge| (edge.beyond(from), edge.beyond(to))) {
            if start > 0.0 && end <= 0.0 {
                enters = enters.max(start / (start - end));
            } else if start <= 0.0 && end > 0.0 {
                leaves = leaves.min(start / (start - end));
            }
        }
        let [first, last] = [from, to].map(|at| f64::from(self.top(at)));
        let top = |share: f64| (first + (last - first) * share) as i32;
        top(enters).max(top(leaves))
    }

    pub fn contains(&self, place: Place) -> bool {
        self.surrounds(place, 0)
    }

    /// Whether a place is inside it, and at least `margin` from every edge. Less than 0 lets it be so far outside.
    #[inline]
    pub fn surrounds(&self, place: Place, margin: i32) -> bool {
        self.bounds.grown(-margin).contains(place)
            && self.edges.iter().all(|edge| edge.beyond(place) <= -f64::from(margin))
    }

    #[inline]
    pub fn intrusion(&self, centre: Place, radius: i32) -> Option<Intrusion> {
        if !self.bounds.grown(radius).contains(centre) {
            None
        } else if self.edges.is_empty() {
            self.in_rectangle(centre, radius)
        } else {
            self.in_polygon(centre, radius)
        }
    }

    /// Whether the straight way between two places touches it.
    pub fn meets(&self, from: Place, to: Place) -> bool {
        if !self.bounds.meets(Bounds::at(from).union(Bounds::at(to))) {
            return false;
        }
        let along = |a: i32, b: i32| i128::from(b) - i128::from(a);
        let side = |at: Place| {
            (along(from.x, to.x) * along(from.y, at.y) - along(from.y, to.y) * along(from.x, at.x)).signum()
        };
        let Bounds { min, max } = self.bounds;
        let rectangle = [min, max, Place { x: min.x, y: max.y }, Place { x: max.x, y: min.y }];
        let is_to_one_side = match self.edges.len() {
            0 => rectangle.map(side).iter().sum::<i128>().abs() == 4,
            count => {
                self.edges.iter().map(|edge| side(edge.from)).sum::<i128>().unsigned_abs() == count as u128
            }
        };
        !is_to_one_side && self.edges.iter().all(|edge| edge.beyond(from).min(edge.beyond(to)) <= 0.0)
    }

    fn in_rectangle(&self, centre: Place, radius: i32) -> Option<Intrusion> {
        let (Place { x, y }, rect, top) = (centre, self.bounds, self.height);
        let dx = (x - x.max(rect.min.x).min(rect.max.x)) as f32;
        let dy = (y - y.max(rect.min.y).min(rect.max.y)) as f32;
        let distance = (dx * dx + dy * dy).sqrt();
        if distance > 0.0 {
            let depth = radius - distance as i32;
            return (depth > 0).then(|| Intrusion { depth, out: [dx / distance, dy / distance], top });
        }
        Intrusion::exits(centre, radius, rect)
            .into_iter()
            .min_by_key(|exit| exit.depth)
            .map(|it| Intrusion { top, ..it })
    }

    /// The nearest point of a convex polygon is on the edge whose line is the furthest behind.
    fn in_polygon(&self, centre: Place, radius: i32) -> Option<Intrusion> {
        let (mut edge, mut beyond) = (&self.edges[0], f64::MIN);
        for other in &self.edges {
            let distance = other.beyond(centre);
            if distance >= f64::from(radius) {
                return None;
            } else if distance > beyond {
                (edge, beyond) = (other, distance);
            }
        }
        let [ax, ay] = edge.along;
        if beyond <= 0.0 {
            let depth = radius.saturating_sub(beyond as i32);
            return Some(Intrusion { depth, out: [ay as f32, -ax as f32], top: self.top(centre) });
        }
        let [x, y] = between(edge.from, centre);
        let along = (x * ax + y * ay).clamp(0.0, edge.length);
        let [dx, dy] = [x - ax * along, y - ay * along];
        let distance = (dx * dx + dy * dy).sqrt().max(beyond);
        let depth = radius - distance as i32;
        (depth > 0).then(|| {
            let top = self.top(Place { x: centre.x - dx as i32, y: centre.y - dy as i32 });
            Intrusion { depth, out: [(dx / distance) as f32, (dy / distance) as f32], top }
        })
    }
}

fn bit(role: PlayerRole) -> u8 {
    1 << role as u8
}

/// Exact, however far apart they are.
#[inline]
fn between(from: Place, to: Place) -> [f64; 2] {
    [f64::from(to.x) - f64::from(from.x), f64::from(to.y) - f64::from(from.y)]
}
