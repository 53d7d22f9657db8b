//! Where joiners land while their area has room. Places drawn at random jam at about half of a full pit, so an
//! area has a fixed lattice, dealt out in a fixed order.

use std::sync::Arc;

use super::zone::encloses;
use crate::body::MAX_RADIUS;
use crate::{
    Access, Axis, Bounds, Footing, Ground, HEADROOM, Heights, Place, PlayerRole, Plot, STEP, Venue, metres,
};

/// What an empty area takes before anyone lands on anyone else.
pub const JOINS_PER_SQUARE_METRE: f64 = 5.6;
/// Between the rows of a hexagonal lattice of that density.
const ROW_PITCH_M: f64 = 0.393;
/// An area counts as solid if this many evenly spread places in a row are.
pub(crate) const MOST_TRIES: u32 = 1 << 14;
/// So many evenly spread places tell what share of a rectangle is ground.
pub(crate) const SAMPLES: u64 = 32;

#[cfg(test)]
thread_local! {
    /// How many places this thread has tried, so that tests can bound a search without a clock.
    pub(crate) static TRIED: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

/// The places of one area. It is cheap to make and holds no state: the caller keeps a cursor for the area.
#[derive(Clone, Debug)]
pub struct Lattice {
    area: Bounds,
    outline: Arc<[Place]>,
    heights: Heights,
    /// Where a centre may be: in both.
    room: Bounds,
    room_outline: Arc<[Place]>,
    columns: u32,
    rows: u32,
    ground: Arc<Ground>,
    role: Access,
    perches: Perches,
}

/// The tops of blocks, and other perches, on which joiners land.
#[derive(Clone, Copy, Debug)]
enum Perches {
    None,
    LevelWith(i32),
    All,
}

impl Lattice {
    /// For fans.
    pub fn new(venue: &Venue, area: Bounds) -> Lattice {
        Lattice::on(Ground::new(venue).into(), area, PlayerRole::Fan)
    }

    /// Any rectangle will do. What lies outside the venue is cut off, or else moved to the nearest wall.
    ///
    /// Nobody lands on a tower in the middle of a pit. But an area that is mostly the top of something means that top.
    pub fn on(ground: Arc<Ground>, area: impl Into<Plot>, role: impl Into<Access>) -> Lattice {
        let role = role.into();
        let Plot { rect: area, outline, heights } = area.into();
        let area = clamped(area.union(Bounds::at(area.max)).union(Bounds::at(area.min)), ground.bounds());
        let [width, depth] = [Axis::X, Axis::Y].map(|axis| metres(area.extent(axis) as i32));
        let rows = (depth / ROW_PITCH_M).round().max(1.0);
        let columns = (JOINS_PER_SQUARE_METRE * width * depth / rows).ceil().max(1.0);
        let room = clamped(inset(area), inset(ground.bounds()));
        let room_outline = inset_outline(&outline);
        let is_perch =
            |&place: &Place| matches!(ground.landing_within(heights, place, role), Some((_, Footing::Perch)));
        // A thin outline may miss every sample, but not the middle of its corners.
        let mut inside = Vec::from_iter(samples(room).filter(|&place| encloses(&room_outline, place)));
        inside.extend(middle_of(&outline).filter(|_| inside.is_empty()));
        let on_perches = inside.iter().copied().filter(is_perch).count() > inside.len() * 3 / 4;
        let perches = if on_perches { Perches::All } else { Perches::None };
        Lattice {
            area,
            outline,
            heights,
            room,
            room_outline,
            columns: columns as u32,
            rows: rows as u32,
            ground,
            role,
            perches,
        }
    }

    /// That of a part of its area. A part that is all tower does not mean the tower's top, unless the whole area does.
    pub(crate) fn part(&self, rect: Bounds) -> Lattice {
        let part = Lattice::on(self.ground.clone(), Plot { rect, ..self.plot() }, self.role);
        Lattice { perches: self.perches, ..part }
    }

    /// That of its area on the floor of someone whose feet are at about `z`, if the area holds that floor. Of one who is
    /// where no joiner may be, as on a stage, it counts only if it is over another.
    pub(crate) fn on_the_floor_of(&self, place: Place, z: i32) -> Option<Lattice> {
        let (floor, footing, is_upstairs) = self.ground.storey_at(place, z)?;
        let is_open = self.area.contains(place) && !self.ground.is_closed_at(place, floor, self.role);
        let heights = Heights {
            bottom: self.heights.bottom.max(floor),
            top: self.heights.top.min(floor.saturating_add(HEADROOM)),
        };
        let perches = if footing == Footing::Perch { Perches::LevelWith(floor) } else { Perches::None };
        (self.heights.hold(floor) && (is_open || is_upstairs)).then(|| Lattice {
            heights,
            perches,
            ..self.clone()
        })
    }

    /// The next place, or none if the area has no ground. Start `cursor` at 0.
    ///
    /// However few have been dealt, they are spread evenly. Once all have been, the lattice is dealt again
    /// a little to one side, and the solver eases the newcomers in.
    pub fn deal(&self, cursor: &mut u64) -> Option<Place> {
        self.deal_within(MOST_TRIES, cursor)
    }

    /// The same, if one of the next `tries` places has ground. Each takes about a tenth of a microsecond.
    pub fn deal_within(&self, tries: u32, cursor: &mut u64) -> Option<Place> {
        (0..tries).find_map(|_| {
            let place = self.place(*cursor);
            *cursor = cursor.wrapping_add(1);
            place
        })
    }

    /// Every place in turn, without end unless the area has no ground.
    pub fn places(&self) -> impl Iterator<Item = Place> {
        let mut cursor = 0;
        std::iter::from_fn(move || self.deal(&mut cursor))
    }

    /// The area, as far as it is inside the venue.
    pub fn area(&self) -> Bounds {
        self.area
    }

    /// Whether all of a rectangle is in its area.
    pub(crate) fn covers(&self, rect @ Bounds { min, max }: Bounds) -> bool {
        let corners = [min, max, Place { y: max.y, ..min }, Place { y: min.y, ..max }];
        self.area.union(rect) == self.area && corners.into_iter().all(|it| encloses(&self.outline, it))
    }

    pub(crate) fn plot(&self) -> Plot {
        Plot { rect: self.area, outline: self.outline.clone(), heights: self.heights }
    }

    /// The height at which a joiner stands at a place, if one may land there.
    pub fn elevation(&self, place: Place) -> Option<i32> {
        let (z, footing) = self.ground.landing_within(self.heights, place, self.role)?;
        self.takes(z, footing).then_some(z)
    }

    fn takes(&self, z: i32, footing: Footing) -> bool {
        match (footing, self.perches) {
            (Footing::Floor, _) | (Footing::Perch, Perches::All) => true,
            (Footing::Perch, Perches::LevelWith(floor)) => z.abs_diff(floor) <= STEP as u32,
            (Footing::Perch, Perches::None) | (Footing::Wall, _) => false,
        }
    }

    pub(crate) fn ground(&self) -> (&Ground, Access) {
        (&self.ground, self.role)
    }

    /// How many places there are in one lap, counting those that have no ground.
    pub(crate) fn lap(&self) -> u64 {
        u64::from(self.columns) * u64::from(self.rows)
    }

    /// Square metres of `rect` that are in the area and can be stood on, roughly, at heights that `count`.
    pub(crate) fn ground_in(&self, rect: Bounds, count: impl Fn(i32) -> bool) -> f64 {
        let size = |rect: Bounds| metres(rect.extent(Axis::X) as i32) * metres(rect.extent(Axis::Y) as i32);
        let Some(part) = rect.overlap(self.area) else { return 0.0 };
        let is_ground = |&place: &Place| {
            encloses(&self.outline, place)
                && self
                    .ground
                    .footing_within(self.heights, place, self.role)
                    .is_some_and(|it| self.takes(it.0, it.1) && count(it.0))
        };
        size(part) * samples(part).filter(is_ground).count() as f64 / SAMPLES as f64
    }

    /// The lattice is padded to powers of two, so that Sobol's sequence visits each place once in a lap.
    fn place(&self, n: u64) -> Option<Place> {
        #[cfg(test)]
        TRIED.set(TRIED.get() + 1);
        let [x_bits, y_bits] = [self.columns, self.rows].map(|count| count.next_power_of_two().ilog2());
        let [u, v] = sobol(n & ((1 << (x_bits + y_bits)) - 1));
        let [column, row] = [u.unbounded_shr(64 - x_bits), v.unbounded_shr(64 - y_bits)];
        if column >= self.columns.into() || row >= self.rows.into() {
            return None;
        }
        // In 256ths of the lattice's pitch. The first lap's shift is 0.
        let [east, north] = sobol(n >> (x_bits + y_bits)).map(|shift| shift >> 56);
        let x =
            self.along(Axis::X, column * 256 + row % 2 * 128 + east, u64::from(self.columns) * 256 - 128)?;
        let y = self.along(Axis::Y, row * 256 + north, (u64::from(self.rows) * 256 - 256).max(256))?;
        let place = Place { x, y };
        (encloses(&self.room_outline, place) && self.elevation(place).is_some()).then_some(place)
    }

    /// The point `share / whole` of the way across the room. None if that is past the far side.
    fn along(&self, axis: Axis, share: u64, whole: u64) -> Option<i32> {
        let offset = u64::from(self.room.extent(axis)) * share / whole;
        (share <= whole).then(|| self.room.min.along(axis) + offset as i32)
    }
}

/// The n-th point of Sobol's sequence (1967) in the unit square. For any a and b, the first 2^(a+b)
/// points have exactly one in each cell of a grid of 2^a by 2^b.
fn sobol(n: u64) -> [u64; 2] {
    let (mut v, mut direction) = (0, 1 << 63);
    for bit in 0..u64::BITS - n.leading_zeros() {
        v ^= direction * (n >> bit & 1);
        direction ^= direction >> 1;
    }
    [n.reverse_bits(), v]
}

fn samples(rect: Bounds) -> impl Iterator<Item = Place> {
    let along = move |axis, share: u64| {
        let share = (share >> 32) + (1 << 31) / SAMPLES;
        rect.min.along(axis) + ((u64::from(rect.extent(axis)) * share) >> 32) as i32
    };
    (0..SAMPLES).map(sobol).map(move |[u, v]| Place { x: along(Axis::X, u), y: along(Axis::Y, v) })
}

/// Shrunk toward its middle until every edge has moved by a body's radius, but to no less than half its size.
fn inset_outline(corners: &Arc<[Place]>) -> Arc<[Place]> {
    let Some(middle) = middle_of(corners) else { return corners.clone() };
    let from_middle = |it: &Place| [f64::from(it.x - middle.x), f64::from(it.y - middle.y)];
    let distance = |(a, b)| {
        let ([ax, ay], [bx, by]) = (from_middle(a), from_middle(b));
        (ax * by - ay * bx).abs() / ((bx - ax) * (bx - ax) + (by - ay) * (by - ay)).sqrt()
    };
    let nearest_edge =
        corners.iter().zip(corners.iter().cycle().skip(1)).map(distance).fold(f64::MAX, f64::min);
    let scale = (1.0 - f64::from(MAX_RADIUS) / nearest_edge).max(0.5);
    let shrunk =
        |[x, y]: [f64; 2]| Place { x: middle.x + (x * scale) as i32, y: middle.y + (y * scale) as i32 };
    corners.iter().map(from_middle).map(shrunk).collect()
}

fn middle_of(corners: &[Place]) -> Option<Place> {
    let mean = |axis| {
        corners.iter().map(|it| i64::from(it.along(axis))).sum::<i64>().checked_div(corners.len() as i64)
    };
    Some(Place { x: mean(Axis::X)? as i32, y: mean(Axis::Y)? as i32 })
}

/// Less a body's radius all round, but never less than its middle.
fn inset(rect: Bounds) -> Bounds {
    let Bounds { min, max } = rect.grown(-MAX_RADIUS);
    let middle = rect.centre();
    Bounds {
        min: Place { x: min.x.min(middle.x), y: min.y.min(middle.y) },
        max: Place { x: max.x.max(middle.x), y: max.y.max(middle.y) },
    }
}

fn clamped(rect: Bounds, Bounds { min, max }: Bounds) -> Bounds {
    let clamp = |at: Place| Place { x: at.x.min(max.x).max(min.x), y: at.y.min(max.y).max(min.y) };
    Bounds { min: clamp(rect.min), max: clamp(rect.max) }
}
