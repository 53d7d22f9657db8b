//! What a modeller may have meant players to use, and they cannot.

use std::collections::BTreeSet;

use parry3d_f64::math::Vector2;

use super::ledges::{COINCIDENT, Ledge};
use super::regions::Sets;
use super::{Floors, STEP_M, Site, Stretch};
use crate::problems::{Fault, Problems, Sighting};

/// The width of the broadest body.
const BROADEST: f64 = 0.42;
/// Gaps are told once for each square of this side.
const NEIGHBOURHOOD: f64 = 4.0;
/// A face that is steeper than this was meant as a wall.
const WALL_SLOPE: f64 = 6.0;

pub fn find(site: &Site, floors: &Floors, problems: &mut Problems) {
    let cells = &site.partition.cells;
    let is_wall = |cell: usize| floors.of(site, cell).next().is_none();
    let is_void = |cell: usize| cells[cell].surfaces.is_empty() && is_wall(cell);
    let borders = || site.stretches.iter().map(|stretch| stretch.border.cells);
    let voids = Sets::of(cells.len(), borders().filter(|pair| pair.iter().all(|&cell| is_void(cell))));
    let far_corner = cells.iter().map(|cell| cell.outline.extent().1).fold(Vector2::ZERO, Vector2::max);
    let is_at_the_edge = |&cell: &usize| {
        let (least, most) = cells[cell].outline.extent();
        least.min(far_corner - most).min_element() < COINCIDENT
    };
    let mut told = BTreeSet::from_iter((0..cells.len()).filter(is_at_the_edge).map(|cell| voids.name(cell)));

    for stretch in &site.stretches {
        let [a, b] = stretch.border.cells;
        let ways = [(a, b, stretch.border.across), (b, a, -stretch.border.across)].into_iter();
        let from_each_floor =
            |(here, there, onward)| floors.of(site, here).map(move |it| (it, there, onward));
        for (floor, there, onward) in ways.flat_map(from_each_floor) {
            let beyond = floors.facing(site, floor, there).map(|ledge| &site.ledges[ledge]);
            let floor = &site.ledges[floor];
            let is_barred = beyond.is_none_or(|beyond| {
                stretch.height(beyond) > stretch.height(floor) + STEP_M
                    || stretch.bars([floor, beyond]).is_some()
            });
            if is_void(there) && told.insert(voids.name(there)) {
                let (at, group) = (cells[there].middle, voids.name(there));
                problems.sight(Sighting { fault: Fault::Hole, node: floor.node, group, at, size: 1.0 });
            }
            if is_barred {
                let faults = [
                    thin_gap(site, stretch, floor, onward),
                    low_overhang(site, stretch, floor, there, beyond),
                ];
                faults.into_iter().flatten().for_each(|sighting| problems.sight(sighting));
            }
        }
    }
    for (cell, node) in
        cells.iter().filter(|cell| cell.is_tangle).filter_map(|cell| Some((cell, cell.main_node()?)))
    {
        let (at, size) = (cell.middle, cell.outline.area());
        problems.sight(Sighting { fault: Fault::Tangle, node, group: 0, at, size });
    }
    for (cell, _) in cells.iter().zip(0..).filter(|&(_, nth)| is_wall(nth)) {
        let top =
            cell.surfaces.last().filter(|top| !top.is_gentle() && top.plane.slope.length() < WALL_SLOPE);
        if let Some(top) = top {
            let (at, size) = (cell.middle, cell.outline.area());
            problems.sight(Sighting { fault: Fault::Steep, node: top.node, group: 0, at, size });
        }
    }
}

/// Looks back from a wall for another that faces it.
fn thin_gap(site: &Site, stretch: &Stretch, floor: &Ledge, onward: Vector2) -> Option<Sighting> {
    let from = stretch.border.segment.at(0.5) - onward * COINCIDENT;
    let eye = from.extend(stretch.height(floor) + STEP_M + COINCIDENT);
    let hit = site
        .soup
        .look(eye, -onward, BROADEST - 1.5 * COINCIDENT, false)
        .filter(|hit| hit.distance > COINCIDENT)?;
    let at = from - onward * hit.distance / 2.0;
    let size = stretch.border.segment.length();
    (hit.normal.truncate().dot(onward).abs() > 0.95).then(|| Sighting {
        fault: Fault::ThinGap,
        node: hit.node,
        group: neighbourhood(at),
        at,
        size,
    })
}

/// Where the floor runs on, with nothing in the way at the ankles, under something that one cannot pass under.
fn low_overhang(
    site: &Site,
    stretch: &Stretch,
    floor: &Ledge,
    there: usize,
    beyond: Option<&Ledge>,
) -> Option<Sighting> {
    let (height, at) = (stretch.height(floor), stretch.border.segment.at(0.5));
    let cell = &site.partition.cells[there];
    let rises = || cell.surfaces.iter().map(|surface| (surface.plane.at(at) - height, surface));
    let (_, lid) = rises().find(|&(rise, _)| rise > COINCIDENT).filter(|&(rise, _)| rise > STEP_M)?;
    let runs_on = rises().any(|(rise, _)| rise.abs() <= COINCIDENT)
        && beyond.is_none_or(|beyond| stretch.height(beyond) > height + STEP_M)
        && stretch.barred(height + COINCIDENT, height + STEP_M).is_none();
    let (at, size) = (cell.middle, stretch.border.segment.length());
    runs_on.then_some(Sighting { fault: Fault::Overhang, node: lid.node, group: 0, at, size })
}

fn neighbourhood(at: Vector2) -> usize {
    let square = at / NEIGHBOURHOOD;
    (square.x as usize) << 16 | square.y as usize
}
