//! The surfaces of each cell on which there is room to stand.

use std::ops::{Index, Range};

use parry3d_f64::math::Vector2;

use super::STEP_M;
use crate::geometry::Plane;
use crate::partition::{Cell, HEADROOM, Partition};
use crate::problems::{Fault, Problems, Sighting};
use crate::soup::{Soup, Surface};

/// Surfaces this near to each other are one, like a floor and the bottom of a box that stands on it.
pub const COINCIDENT: f64 = 0.02;
/// A steep face is judged by the ground this far to each side: over twice that, the steepest slope rises by a step.
const FOOT: f64 = 0.165;
/// A gap is bridged if it is no wider than this: over nothing, and over something lower.
const CRACK: f64 = 0.15;
const SLIT: f64 = 0.04;
/// Less of a gap than this is only rounding.
const SEAM: f64 = 0.01;

pub struct Ledge {
    pub cell: usize,
    pub plane: Plane,
    /// At the middle of the cell.
    pub height: f64,
    pub ceiling: f64,
    pub node: usize,
    pub faces_up: bool,
    /// Of the surfaces above it, how many more face up than down. None if there are none. In the open air under a
    /// roof that has a thickness it is 0, and inside a solid 1.
    pub winding: Option<i32>,
}

pub struct Ledges {
    /// By cell, and then from the lowest.
    all: Vec<Ledge>,
    starts: Vec<usize>,
}

impl Ledges {
    pub fn find(soup: &Soup, partition: &Partition, problems: &mut Problems) -> Ledges {
        let mut ledges = Ledges { all: Vec::new(), starts: vec![0] };
        for (index, cell) in partition.cells.iter().enumerate() {
            let bridge = bridge(soup, cell, problems);
            let surfaces = bridge.as_ref().unwrap_or(&cell.surfaces);
            for (nth, surface) in surfaces.iter().enumerate() {
                let above = &surfaces[nth + 1..];
                if above.first().is_some_and(|next| next.height - surface.height < HEADROOM) {
                    continue;
                }
                let Some(plane) = footing(soup, cell.middle, surface) else { continue };
                let here =
                    || surfaces[..=nth].iter().rev().take_while(|it| surface.height - it.height < COINCIDENT);
                let [faces_up, faces_down] = [true, false].map(|up| here().any(|it| it.faces_up == up));
                // A crack between two boxes is closed at its top, and its ends must not let the air in below that.
                if bridge.is_some() && faces_down && above.first().is_some_and(|next| next.faces_up) {
                    continue;
                }
                let winding = above.iter().map(|it| if it.faces_up { 1 } else { -1 }).reduce(|a, b| a + b);
                // A roof that is one skin and faces down does not cancel the lid of a box.
                let winding =
                    winding.map(|winding: i32| if above[0].faces_up { winding.max(1) } else { winding });
                let (height, node) = (surface.height, surface.node);
                let ceiling = above.first().map_or(f64::MAX, |next| next.height);
                ledges.all.push(Ledge { cell: index, plane, height, ceiling, node, faces_up, winding });
            }
            ledges.starts.push(ledges.all.len());
        }
        ledges
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn of(&self, cell: usize) -> Range<usize> {
        self.starts[cell]..self.starts[cell + 1]
    }
}

impl Index<usize> for Ledges {
    type Output = Ledge;

    fn index(&self, ledge: usize) -> &Ledge {
        &self.all[ledge]
    }
}

/// What one stands on there, if one can. A steep face counts as level if it is only a stair's riser or a bevel.
fn footing(soup: &Soup, at: Vector2, surface: &Surface) -> Option<Plane> {
    if surface.is_gentle() {
        return Some(surface.plane);
    }
    let beside = |by: f64| {
        let there = soup.surfaces(at + surface.plane.slope.normalize() * by);
        there.into_iter().rfind(|it| (it.height - surface.height).abs() <= STEP_M)
    };
    let uphill = beside(FOOT)?;
    let is_bevel = uphill.is_gentle() && uphill.height - surface.height < 0.06;
    let is_riser = || beside(-FOOT).is_some_and(|downhill| uphill.height - downhill.height <= STEP_M);
    (is_bevel || is_riser()).then(|| Plane::level(surface.height))
}

/// For a cell that is only a crack, as between two planks: the surfaces at its lower side.
fn bridge(soup: &Soup, cell: &Cell, problems: &mut Problems) -> Option<Vec<Surface>> {
    let widest = if cell.surfaces.is_empty() { CRACK } else { SLIT };
    if cell.outline.area() > widest * cell.outline.perimeter() / 2.0 {
        return None;
    }
    let longest = cell.outline.edges().max_by(|a, b| a.length().total_cmp(&b.length()))?;
    let across = longest.line().normal;
    let top = |surfaces: &[Surface]| surfaces.last().map_or(f64::MIN, |top| top.height);
    let sides = |reach: f64| {
        [across, across.perp()].into_iter().find_map(|way| {
            let [one, other] = [way, -way].map(|way| soup.surfaces(cell.middle + way * reach));
            let is_crack = one.len().min(other.len()) > cell.surfaces.len();
            is_crack.then(|| if top(&one) < top(&other) { one } else { other })
        })
    };
    sides(SEAM).or_else(|| {
        let surfaces = sides(widest)?;
        let (node, size) = (surfaces.last()?.node, cell.outline.area());
        // A speck in a corner has something to both sides too.
        if longest.length() > CRACK {
            problems.sight(Sighting { fault: Fault::Crack, node, group: 0, at: cell.middle, size });
        }
        Some(surfaces)
    })
}
