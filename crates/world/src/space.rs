//! Places on the ground. They are integers, so that the far end of a long venue is as fine as the origin.

use serde::{Deserialize, Serialize};

/// Lengths are counted in 65,536ths of a metre.
pub const UNITS_PER_METRE: i32 = 1 << 16;

/// The nearest whole number of units. Saturates.
pub const fn units(metres: f64) -> i32 {
    (metres * UNITS_PER_METRE as f64).round() as i32
}

pub const fn metres(units: i32) -> f64 {
    units as f64 / UNITS_PER_METRE as f64
}

/// A point on the ground: x runs east and y north.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Place {
    pub x: i32,
    pub y: i32,
}

impl Place {
    pub const fn from_metres(x: f64, y: f64) -> Place {
        Place { x: units(x), y: units(y) }
    }

    pub fn along(self, axis: Axis) -> i32 {
        match axis {
            Axis::X => self.x,
            Axis::Y => self.y,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Axis {
    X,
    Y,
}

impl Axis {
    pub fn other(self) -> Axis {
        if self == Axis::X { Axis::Y } else { Axis::X }
    }
}

/// A rectangle on the ground, edges included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bounds {
    pub min: Place,
    pub max: Place,
}

impl Bounds {
    pub const fn from_metres([x0, y0, x1, y1]: [f64; 4]) -> Bounds {
        Bounds { min: Place::from_metres(x0, y0), max: Place::from_metres(x1, y1) }
    }

    #[inline]
    pub fn at(place: Place) -> Bounds {
        Bounds { min: place, max: place }
    }

    /// The least rectangle that holds all of `places`, if there are any.
    #[inline]
    pub fn around(places: impl IntoIterator<Item = Place>) -> Option<Bounds> {
        places.into_iter().map(Bounds::at).reduce(Bounds::union)
    }

    #[inline]
    pub fn union(self, other: Bounds) -> Bounds {
        Bounds {
            min: Place { x: self.min.x.min(other.min.x), y: self.min.y.min(other.min.y) },
            max: Place { x: self.max.x.max(other.max.x), y: self.max.y.max(other.max.y) },
        }
    }

    #[inline]
    pub fn grown(self, by: i32) -> Bounds {
        Bounds {
            min: Place { x: self.min.x.saturating_sub(by), y: self.min.y.saturating_sub(by) },
            max: Place { x: self.max.x.saturating_add(by), y: self.max.y.saturating_add(by) },
        }
    }

    /// What the two have in common, if anything.
    pub fn overlap(self, other: Bounds) -> Option<Bounds> {
        let min = Place { x: self.min.x.max(other.min.x), y: self.min.y.max(other.min.y) };
        let max = Place { x: self.max.x.min(other.max.x), y: self.max.y.min(other.max.y) };
        (min.x <= max.x && min.y <= max.y).then_some(Bounds { min, max })
    }

    pub fn centre(self) -> Place {
        Place { x: self.min.x.midpoint(self.max.x), y: self.min.y.midpoint(self.max.y) }
    }

    pub fn extent(self, axis: Axis) -> u32 {
        self.max.along(axis).abs_diff(self.min.along(axis))
    }

    pub fn longer_axis(self) -> Axis {
        if self.extent(Axis::X) >= self.extent(Axis::Y) { Axis::X } else { Axis::Y }
    }

    #[inline]
    pub fn contains(self, place: Place) -> bool {
        self.meets(Bounds::at(place))
    }

    #[inline]
    pub fn meets(self, other: Bounds) -> bool {
        (self.min.x <= other.max.x)
            & (other.min.x <= self.max.x)
            & (self.min.y <= other.max.y)
            & (other.min.y <= self.max.y)
    }
}
