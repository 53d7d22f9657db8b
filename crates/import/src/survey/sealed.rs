//! Places with no door. Whether one is a room or the inside of a solid is a guess, so its maker is told of it.

use std::collections::BTreeMap;

use super::ledges::COINCIDENT;
use super::regions::{Regions, Sets};
use super::{Floors, Site};
use crate::problems::{Fault, Problems, Sighting};

/// Floors from which there is no way on or down to another, apart from the largest.
pub fn find_floors(site: &Site, floors: &Floors, regions: &Regions, largest: f64, problems: &mut Problems) {
    let mut has_way_out = vec![false; site.ledges.len()];
    for (stretch, [a, b]) in
        site.stretches.iter().flat_map(|it| floors.pairs(site, it).map(move |pair| (it, pair)))
    {
        let ledges = [&site.ledges[a], &site.ledges[b]];
        if regions.name(a) != regions.name(b) && stretch.bars(ledges).is_none() {
            let higher = if stretch.height(ledges[0]) > stretch.height(ledges[1]) { a } else { b };
            has_way_out[regions.name(higher)] = true;
        }
    }
    let is_sealed = |&ledge: &usize| !has_way_out[regions.name(ledge)] && regions[ledge].area < largest;
    let sealed = floors.all().filter(is_sealed);
    tell(sealed.map(|ledge| site.sighting(Fault::Sealed, ledge, regions.name(ledge))), problems);
}

/// What is taken for the inside of a solid, though the ceiling faces down, as a room's does.
pub fn find_solids(site: &Site, regions: &Regions, is_open: &[bool], problems: &mut Problems) {
    // The steps of one flight are sealed from each other, and are told together.
    let hidden = |cell: usize| {
        site.ledges
            .of(cell)
            .find(|&it| !is_open[regions.name(it)] && site.ledges[it].winding.is_some_and(|it| it < 0))
    };
    let pairs = site
        .stretches
        .iter()
        .filter_map(|it| Some([hidden(it.border.cells[0])?, hidden(it.border.cells[1])?]));
    let places = Sets::of(site.ledges.len(), pairs);
    let under_a_ceiling = |index: usize| {
        let ledge = &site.ledges[index];
        let surfaces = &site.partition.cells[ledge.cell].surfaces;
        let mut lids = surfaces.iter().filter(|it| (it.height - ledge.ceiling).abs() < COINCIDENT);
        let node = lids.find(|it| !it.faces_up)?.node;
        Some(Sighting { node, ..site.sighting(Fault::InsideOut, index, places.name(index)) })
    };
    tell((0..site.partition.cells.len()).filter_map(hidden).filter_map(under_a_ceiling), problems);
}

/// Each place once, however many nodes it is made of.
fn tell(sightings: impl Iterator<Item = Sighting>, problems: &mut Problems) {
    let mut nodes = BTreeMap::new();
    for sighting in sightings {
        problems.sight(Sighting { node: *nodes.entry(sighting.group).or_insert(sighting.node), ..sighting });
    }
}
