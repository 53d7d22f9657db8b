//! Sets of ledges that can be reached from each other.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;

use parry3d_f64::math::Vector2;

use super::{EYE, Floors, Ledge, Site, Stretch};
use crate::partition::HEADROOM;
use crate::soup::Surface;

/// From so many of a sealed region's largest cells we look around, to tell a room from the inside of a solid.
const LOOKOUTS: usize = 5;

#[derive(Clone, Copy)]
pub struct Region {
    pub area: f64,
    /// The length of its edge.
    pub edge: f64,
    pub lowest: f64,
    pub highest: f64,
}

/// Indexed by ledge.
pub struct Regions {
    sets: Sets,
    /// By name.
    regions: Vec<Region>,
}

/// A room that is most of the ground. Whatever stands in it has its roof overhead too.
#[derive(Clone, Copy)]
struct Hall {
    extent: (Vector2, Vector2),
    winding: i32,
}

impl Hall {
    /// The largest ledge comes first.
    fn of(site: &Site, ledges: &[usize]) -> Hall {
        let extents = ledges.iter().map(|&it| site.partition.cells[site.ledges[it].cell].outline.extent());
        let extent = extents.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))).expect("a region has a ledge");
        Hall { extent, winding: site.ledges[ledges[0]].winding.unwrap_or(0) }
    }

    fn covers(&self, place: Vector2) -> bool {
        place.clamp(self.extent.0, self.extent.1) == place
    }
}

/// Union-find. Each set is named after one of its members.
pub struct Sets(Vec<usize>);

impl Sets {
    pub fn of(count: usize, pairs: impl Iterator<Item = [usize; 2]>) -> Sets {
        let mut parents = Vec::from_iter(0..count);
        for pair in pairs {
            let [a, b] = pair.map(|mut member| {
                while parents[member] != member {
                    parents[member] = parents[parents[member]];
                    member = parents[member];
                }
                member
            });
            parents[a.max(b)] = a.min(b);
        }
        (0..count).for_each(|member| parents[member] = parents[parents[member]]);
        Sets(parents)
    }

    pub fn name(&self, member: usize) -> usize {
        self.0[member]
    }
}

impl Regions {
    /// Two ledges are joined only if the pair counts.
    pub fn of(site: &Site, counts: impl Fn(&Stretch, [usize; 2]) -> bool) -> Regions {
        let (ledges, mut joins) = (&site.ledges, Vec::new());
        for stretch in &site.stretches {
            let [ours, theirs] = stretch.border.cells.map(|cell| ledges.of(cell));
            let pairs = ours.flat_map(|one| theirs.clone().map(move |other| [one, other]));
            let joined = pairs
                .filter(|&pair| stretch.joins(pair.map(|ledge| &ledges[ledge])) && counts(stretch, pair));
            joins.extend(joined.map(|pair| (pair, stretch.border.segment.length())));
        }
        let sets = Sets::of(ledges.len(), joins.iter().map(|&(pair, _)| pair));
        let empty = Region { area: 0.0, edge: 0.0, lowest: f64::MAX, highest: f64::MIN };
        let mut regions = vec![empty; ledges.len()];
        for ledge in 0..ledges.len() {
            let (region, outline) =
                (&mut regions[sets.name(ledge)], &site.partition.cells[ledges[ledge].cell].outline);
            region.area += outline.area();
            region.edge += outline.perimeter();
            for height in outline.0.iter().map(|&corner| ledges[ledge].plane.at(corner)) {
                (region.lowest, region.highest) = (region.lowest.min(height), region.highest.max(height));
            }
        }
        joins.into_iter().for_each(|([ledge, _], length)| regions[sets.name(ledge)].edge -= 2.0 * length);
        Regions { sets, regions }
    }

    pub fn of_floors(site: &Site, floors: &Floors) -> Regions {
        Regions::of(site, |_, pair| pair.iter().all(|&ledge| floors.0[ledge]))
    }

    /// The same for all the ledges of a region.
    pub fn name(&self, ledge: usize) -> usize {
        self.sets.name(ledge)
    }

    /// By name: whether a region is out of doors or in a room, and not inside a solid, as a floor is where it runs
    /// on under a stage.
    pub fn open_air(&self, site: &Site) -> Vec<bool> {
        let mut members = BTreeMap::<usize, Vec<usize>>::new();
        (0..site.ledges.len()).for_each(|ledge| members.entry(self.name(ledge)).or_default().push(ledge));
        let area = |ledge: &usize| site.partition.cells[site.ledges[*ledge].cell].outline.area();
        let lowest =
            Vec::from_iter((0..site.partition.cells.len()).filter_map(|cell| site.ledges.of(cell).next()));
        let bottom = lowest.iter().map(|&it| site.ledges[it].height).fold(f64::MAX, f64::min);
        // Not the eaves, nor the tops of walls.
        let ground = Vec::from_iter(lowest.into_iter().filter(|&it| self[it].lowest < bottom + HEADROOM));
        let all_ground: f64 = ground.iter().map(area).sum();
        let mut may_be_hall = true;
        let mut is_open = vec![false; site.ledges.len()];
        let mut members = Vec::from_iter(members);
        members.sort_by(|a, b| self.regions[b.0].area.total_cmp(&self.regions[a.0].area));
        let mut hall = None::<Hall>;
        for (name, mut ledges) in members {
            let in_air = ledges.iter().filter(|&&it| {
                let (ledge, middle) = (&site.ledges[it], site.partition.cells[site.ledges[it].cell].middle);
                // Under a shell that faces in, no solid has the hall's own winding.
                let of_hall =
                    hall.filter(|hall| hall.winding < 0 && hall.covers(middle)).map(|it| it.winding);
                ledge.winding.is_none_or(|winding| winding == 0) || ledge.winding == of_hall
            });
            is_open[name] = in_air.map(area).sum::<f64>() > 0.05 * self.regions[name].area || {
                ledges.sort_by(|a, b| area(b).total_cmp(&area(a)));
                let mut share = self.regions[name].area / all_ground;
                // Only the largest is looked at so, as that takes a pass over all the ground.
                if std::mem::take(&mut may_be_hall) {
                    share =
                        share.max(under_roof_of(site, &ledges, &ground).map(area).sum::<f64>() / all_ground);
                }
                let is_room = is_room(site, &ledges[..ledges.len().min(LOOKOUTS)], share, hall);
                if is_room && share > 0.5 {
                    hall = hall.or(Some(Hall::of(site, &ledges)));
                }
                is_room
            };
        }
        while self.let_air_in(site, &mut is_open) {}
        is_open
    }

    /// Opens each region that looks down on an open one, as a stage does in a hall. Says whether there was any.
    fn let_air_in(&self, site: &Site, is_open: &mut [bool]) -> bool {
        let mut any = false;
        for stretch in &site.stretches {
            let [a, b] = stretch.border.cells.map(|cell| site.ledges.of(cell));
            let pairs = a.flat_map(|a| b.clone().flat_map(move |b| [[a, b], [b, a]]));
            for pair in pairs {
                let [high, low] = pair.map(|ledge| &site.ledges[ledge]);
                let overlooks = (low.height..low.ceiling - HEADROOM).contains(&high.height);
                let is_unbarred = || stretch.bars([high, low]).is_none() && !site.leaks(stretch, pair);
                if overlooks && is_open[self.name(pair[1])] && is_unbarred() {
                    any |= !std::mem::replace(&mut is_open[self.name(pair[0])], true);
                }
            }
        }
        any
    }
}

/// The `ground` under a region's ceiling: its own, and that of whatever stands in it. A solid that rises through the
/// ceiling does not, or the lowest of some tiers would be a hall.
fn under_roof_of<'a>(site: &Site, region: &[usize], ground: &'a [usize]) -> impl Iterator<Item = &'a usize> {
    let key = |Surface { plane, node, .. }: &Surface| {
        (*node, [plane.at(Vector2::ZERO), plane.slope.x, plane.slope.y].map(|it| (it * 100.0).round() as i64))
    };
    let over = |ledge: &Ledge| {
        let ceiling = ledge.ceiling;
        site.partition.cells[ledge.cell].surfaces.iter().filter(move |it| it.height >= ceiling)
    };
    let roof = BTreeSet::from_iter(region.iter().filter_map(|&it| over(&site.ledges[it]).next()).map(key));
    let winding = site.ledges[region[0]].winding;
    ground.iter().filter(move |&&it| {
        let ledge = &site.ledges[it];
        over(ledge)
            .any(|it| roof.contains(&key(it)) && (it.height > ledge.ceiling || ledge.winding == winding))
    })
}

/// For a region whose ceiling is a single skin. It is the inside of a solid if its walls face the same way as that
/// skin, all out or (in a mesh that is inside out) all in, unless it is nearly all the ground that there is. Walls
/// that have a thickness are a room's. In a small region its own walls count even if another solid overlaps it,
/// and hides them.
fn is_room(site: &Site, lookouts: &[usize], share_of_ground: f64, hall: Option<Hall>) -> bool {
    let largest = &site.ledges[lookouts[0]];
    let winding = largest.winding.unwrap_or(0);
    let mut solid_votes = 0;
    for ledge in lookouts.iter().map(|&ledge| &site.ledges[ledge]) {
        let eye = site.partition.cells[ledge.cell].middle.extend(ledge.height + EYE);
        let lids = hall.filter(|hall| hall.covers(eye.truncate())).map_or(0, |hall| hall.winding.max(0));
        for toward in
            (0..8).map(|nth| Vector2::from_angle(0.3 + f64::from(nth) * std::f64::consts::FRAC_PI_4))
        {
            let is_own_side = site.soup.look(eye, toward, f64::MAX, winding > 0).is_some_and(|hit| {
                let faces_out = hit.normal.truncate().dot(toward) > 0.0;
                if winding > 0 {
                    faces_out
                } else {
                    !faces_out && !site.soup.is_thick_wall(eye, toward, hit.distance)
                }
            });
            let is_past_another =
                || winding > 0 && share_of_ground <= 0.5 && site.soup.depth(eye, toward, lids) > 0;
            solid_votes += if is_own_side || is_past_another() { 1 } else { -1 };
        }
    }
    solid_votes < 0 || largest.faces_up && share_of_ground > if winding > 0 { 0.9 } else { 0.5 }
}

impl Index<usize> for Regions {
    type Output = Region;

    fn index(&self, ledge: usize) -> &Region {
        &self.regions[self.name(ledge)]
    }
}
