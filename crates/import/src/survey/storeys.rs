//! Floors over other floors, and what that makes solid besides.

use super::regions::Regions;
use super::{Site, Stretch, Top};
use crate::geometry::{Plane, Segment};
use quayside_world::{Footing, metres};

/// What a body passes under.
const CLEARANCE: f64 = metres(quayside_world::HEADROOM);
/// No head comes further than this above a floor, even a surfer's.
const REACH: f64 = 4.5;

/// A wall of no thickness.
pub struct Sheet {
    pub segment: Segment,
    pub top: Top,
}

/// By ledge: whether it is a floor.
pub struct Floors(pub Vec<bool>);

impl Floors {
    pub fn all(&self) -> impl Iterator<Item = usize> {
        (0..self.0.len()).filter(|&ledge| self.0[ledge])
    }

    /// From the lowest.
    pub fn of(&self, site: &Site, cell: usize) -> impl DoubleEndedIterator<Item = usize> {
        site.ledges.of(cell).filter(|&ledge| self.0[ledge])
    }

    /// The floor of the next cell that one would come to, fall to or be stopped by.
    pub fn facing(&self, site: &Site, floor: usize, cell: usize) -> Option<usize> {
        let has_room = |&it: &usize| site.ledges[it].ceiling > site.ledges[floor].height + CLEARANCE / 2.0;
        self.of(site, cell).find(has_room).or_else(|| self.of(site, cell).next_back())
    }

    /// Those that face each other across a stretch.
    pub fn pairs(&self, site: &Site, stretch: &Stretch) -> impl Iterator<Item = [usize; 2]> {
        let [here, there] = stretch.border.cells;
        let onward = self.of(site, here).filter_map(move |a| Some([a, self.facing(site, a, there)?]));
        let back = self.of(site, there).filter_map(move |b| Some([self.facing(site, b, here)?, b]));
        onward.chain(back.filter(move |&[a, b]| self.facing(site, a, there) != Some(b)))
    }

    pub fn has_storeys(&self, site: &Site) -> bool {
        (0..site.partition.cells.len()).any(|cell| self.of(site, cell).nth(1).is_some())
    }

    /// By storey, and then by cell. Where there are several, the last is of all else that a head could meet: railings,
    /// lintels and roofs.
    pub fn layers(&self, site: &Site, regions: &Regions, least_area: f64) -> Vec<Vec<Option<Top>>> {
        let cells = &site.partition.cells;
        let wall = |cell: usize, underside| {
            let plane = cells[cell].surfaces.last().map(|it| Plane::level(it.height));
            Top { footing: Footing::Wall, plane, underside }
        };
        let top = |cell: usize, storey: usize| {
            let Some(ledge) = self.of(site, cell).nth(storey) else {
                return (storey == 0).then(|| wall(cell, None));
            };
            let footing = if regions[ledge].area < least_area { Footing::Perch } else { Footing::Floor };
            let below = self.of(site, cell).take(storey).last();
            Some(Top {
                footing,
                plane: Some(site.ledges[ledge].plane),
                underside: below.and_then(|it| ceiling(site, it)),
            })
        };
        let storeys = (0..cells.len()).map(|cell| self.of(site, cell).count()).max().unwrap_or(0);
        let layer = |storey| Vec::from_iter((0..cells.len()).map(|cell| top(cell, storey)));
        let mut layers = Vec::from_iter((0..storeys.max(1)).map(layer));
        if storeys > 1 {
            let highest = self.all().map(|it| site.ledges[it].height).fold(f64::MIN, f64::max);
            let lid = |cell: usize| {
                let floor = self
                    .of(site, cell)
                    .next_back()
                    .filter(|&it| site.ledges[it].ceiling < highest + REACH)?;
                Some(wall(cell, Some(ceiling(site, floor)?)))
            };
            layers.push((0..cells.len()).map(lid).collect());
        }
        layers
    }

    /// Each bars only the floors that it stands between.
    pub fn sheets(&self, site: &Site) -> Vec<Sheet> {
        let has_storeys = self.has_storeys(site);
        let sheet = |stretch: &Stretch, pair: [usize; 2]| {
            let ledges = pair.map(|it| &site.ledges[it]);
            let height = stretch.bars(ledges)?;
            let floor = stretch.height(ledges[0]).max(stretch.height(ledges[1]));
            // It is the side of what is solid already.
            if has_storeys && ledges.iter().any(|it| it.ceiling < floor + CLEARANCE / 2.0) {
                return None;
            }
            let others = || {
                let floors = stretch.border.cells.into_iter().flat_map(|cell| self.of(site, cell));
                floors.map(|it| stretch.height(&site.ledges[it]))
            };
            let bottom = stretch.uprights.iter().find(|span| span.1 > floor)?.0;
            let is_raised = has_storeys && others().any(|it| it + CLEARANCE <= bottom);
            let (footing, height) = match others().filter(|&it| it > floor + CLEARANCE).reduce(f64::min) {
                Some(above) => (Footing::Perch, above),
                None => (Footing::Wall, height),
            };
            let top = Top {
                footing,
                plane: Some(Plane::level(height)),
                underside: is_raised.then(|| Plane::level(bottom)),
            };
            Some(Sheet { segment: stretch.border.segment, top })
        };
        let sheets = |stretch| self.pairs(site, stretch).filter_map(move |pair| sheet(stretch, pair));
        site.stretches.iter().flat_map(sheets).collect()
    }
}

fn ceiling(site: &Site, ledge: usize) -> Option<Plane> {
    let ledge = &site.ledges[ledge];
    let mut surfaces = site.partition.cells[ledge.cell].surfaces.iter();
    // A crack has its neighbour's ceiling, and a tangle's does not cover it.
    let surface =
        surfaces.find(|it| it.height == ledge.ceiling && !site.partition.cells[ledge.cell].is_tangle);
    (ledge.ceiling < f64::MAX).then(|| surface.map_or(Plane::level(ledge.ceiling), |it| it.plane))
}
