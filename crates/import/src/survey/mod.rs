//! Chooses each cell's floors, as docs/venues.md tells it.

mod breadth;
mod faults;
mod ledges;
mod regions;
mod sealed;
mod storeys;

use quayside_world::{Footing, STEP, metres};

use crate::Failure;
use crate::geometry::{Plane, Segment};
use crate::limits::MOST_STRETCHES;
use crate::partition::{Border, HEADROOM, Partition};
use crate::problems::{Fault, Problems, Sighting};
use crate::soup::Soup;
use ledges::{Ledge, Ledges};
use regions::Regions;
use storeys::Floors;
pub use storeys::Sheet;

const STEP_M: f64 = metres(STEP);
/// Surfaces that differ by no more than this belong together: tiers of seats, though one cannot walk up them.
const CLAMBER: f64 = 0.65;
const HIGHEST_FLOOR: f64 = 30.05;
/// A region with less than this share of the largest one's area is a [`Footing::Perch`].
const PERCH_SHARE: f64 = 0.1;
/// How far above a ledge one looks around. Makers like round heights, at which a look would graze the top of something.
const EYE: f64 = 0.9873;
/// Where a face stands on a border, the border is looked at in stretches of this length.
const STRETCH: f64 = 0.05;

/// What a cell comes to, on one storey.
#[derive(Clone, Copy)]
pub struct Top {
    pub footing: Footing,
    /// None where there is nothing at all.
    pub plane: Option<Plane>,
    /// None if it is solid all the way down.
    pub underside: Option<Plane>,
}

pub struct Survey {
    /// From the lowest, each by cell.
    pub layers: Vec<Vec<Option<Top>>>,
    pub sheets: Vec<Sheet>,
    /// The height of the lowest floor.
    pub lowest: f64,
}

/// A stretch of a border, with the lowest and highest of each face that stands on it.
struct Stretch {
    border: Border,
    uprights: Vec<(f64, f64)>,
}

/// What the survey works from.
struct Site<'a> {
    soup: &'a Soup<'a>,
    partition: &'a Partition,
    stretches: Vec<Stretch>,
    ledges: Ledges,
}

impl Stretch {
    /// The top of what stands in the way between these heights, if anything does.
    fn barred(&self, from: f64, to: f64) -> Option<f64> {
        self.uprights.iter().filter(|span| span.1 > from && span.0 < to).map(|span| span.1).reduce(f64::max)
    }

    /// The top of what stands in the way of a body that goes from one ledge to the other.
    fn bars(&self, ledges: [&Ledge; 2]) -> Option<f64> {
        let higher = self.height(ledges[0]).max(self.height(ledges[1]));
        self.barred(higher + STEP_M, higher + HEADROOM - 0.05)
    }

    fn joins(&self, ledges: [&Ledge; 2]) -> bool {
        (self.height(ledges[0]) - self.height(ledges[1])).abs() <= CLAMBER && self.bars(ledges).is_none()
    }

    fn height(&self, ledge: &Ledge) -> f64 {
        ledge.plane.at(self.border.segment.at(0.5))
    }
}

impl Survey {
    pub fn take(soup: &Soup, partition: &Partition, problems: &mut Problems) -> Result<Survey, Failure> {
        let stretches = partition.borders().flat_map(|border| stretches(soup, border));
        let stretches = Vec::from_iter(stretches.take(MOST_STRETCHES + 1));
        if let Some(last) = stretches.get(MOST_STRETCHES) {
            let Border { segment, cells: [cell, _], .. } = last.border;
            let node =
                soup.uprights(segment).first().map(|face| face.node).or(partition.cells[cell].main_node());
            return Err(Failure::TooIntricate { node, at: segment.at(0.5) });
        }
        let site = Site { soup, partition, stretches, ledges: Ledges::find(soup, partition, problems) };
        let mut floors = site.choose(problems);
        breadth::trim(&site, &mut floors);
        let regions = Regions::of_floors(&site, &floors);

        let main = floors
            .all()
            .map(|it| &regions[it])
            .max_by(|a, b| a.area.total_cmp(&b.area))
            .ok_or(Failure::NoFloor)?;
        let deepest = main.lowest.min(main.highest - HIGHEST_FLOOR);
        let lowest = floors.all().map(|it| regions[it].lowest).filter(|&it| it >= deepest);
        let lowest = lowest.fold(main.lowest, f64::min);
        for (ledge, is_floor) in floors.0.iter_mut().enumerate() {
            let is_out = !(lowest - 0.01..=lowest + HIGHEST_FLOOR).contains(&site.ledges[ledge].height);
            if is_out && std::mem::take(is_floor) {
                problems.sight(site.sighting(Fault::OutOfHeight, ledge, regions.name(ledge)));
            }
        }
        faults::find(&site, &floors, problems);
        sealed::find_floors(&site, &floors, &regions, main.area, problems);

        let layers = floors.layers(&site, &regions, PERCH_SHARE * main.area);
        Ok(Survey { layers, sheets: floors.sheets(&site), lowest })
    }
}

impl Site<'_> {
    /// Of each cell's ledges, the lowest that is not inside something, and any higher that has a way up: from under
    /// itself, or from the largest floor.
    fn choose(&self, problems: &mut Problems) -> Floors {
        let regions = Regions::of(self, |stretch, pair| !self.leaks(stretch, pair));
        let is_open = regions.open_air(self);
        sealed::find_solids(self, &regions, &is_open, problems);
        let cells = || self.partition.cells.iter().enumerate();
        let open = |cell: usize| self.ledges.of(cell).filter(|&ledge| is_open[regions.name(ledge)]);

        let (mut has_way_up, mut ground) = (vec![false; self.ledges.len()], vec![0.0; self.ledges.len()]);
        for (nth, cell) in cells() {
            let names = Vec::from_iter(open(nth).map(|ledge| regions.name(ledge)));
            names.first().into_iter().for_each(|&name| ground[name] += cell.outline.area());
            names.iter().skip(1).for_each(|&name| has_way_up[name] |= name == names[0]);
        }
        let largest = (0..ground.len()).max_by(|&a, &b| f64::total_cmp(&ground[a], &ground[b]));
        largest.into_iter().for_each(|name| has_way_up[name] = true);

        let (mut floors, mut overhead) =
            (Floors(vec![false; self.ledges.len()]), vec![0.0; self.ledges.len()]);
        let mut roofs = Vec::new();
        for (nth, cell) in cells() {
            for (storey, ledge) in open(nth).enumerate() {
                floors.0[ledge] = storey == 0 || has_way_up[regions.name(ledge)];
                if !floors.0[ledge] {
                    overhead[regions.name(ledge)] += cell.outline.area();
                    roofs.push(ledge);
                }
            }
        }
        // A railing upstairs is as its maker meant it.
        let has_storeys = floors.has_storeys(self);
        for ledge in roofs.into_iter().filter(|&it| !(has_storeys && breadth::is_narrow(&regions[it]))) {
            problems.sight(self.sighting(Fault::Roof, ledge, regions.name(ledge)));
        }
        // Where a roof rests on a wall or juts out over nothing, it is the only ledge, and still no floor.
        for (ledge, is_floor) in floors.0.iter_mut().enumerate() {
            *is_floor &= overhead[regions.name(ledge)] <= regions[ledge].area / 2.0;
        }
        floors
    }

    /// Whether one ledge is inside a solid and the other outside, though the side between them is not on their border. It
    /// may only touch that, or run a hair's breadth beside it, and one such leak would let the air into all of the solid.
    fn leaks(&self, stretch: &Stretch, pair: [usize; 2]) -> bool {
        let ledges = pair.map(|it| &self.ledges[it]);
        if ledges[0].winding.unwrap_or(0) == ledges[1].winding.unwrap_or(0) {
            return false;
        }
        let middle = stretch.border.segment.at(0.5);
        let [from, to] = ledges
            .map(|it| middle + (self.partition.cells[it.cell].middle - middle).clamp_length_max(STRETCH));
        let eye = from.extend(stretch.height(ledges[0]).max(stretch.height(ledges[1])) + EYE);
        (to - from).try_normalize().is_some_and(|toward| self.soup.is_blocked(eye, toward, from.distance(to)))
    }

    fn sighting(&self, fault: Fault, ledge: usize, group: usize) -> Sighting {
        let (node, cell) = (self.ledges[ledge].node, &self.partition.cells[self.ledges[ledge].cell]);
        Sighting { fault, node, group, at: cell.middle, size: cell.outline.area() }
    }
}

/// A border whole if the same stands on all of it, and else in parts.
fn stretches(soup: &Soup, border: Border) -> Vec<Stretch> {
    let (whole, faces) = (border.segment, soup.uprights(border.segment));
    let count = if faces.is_empty() { 1.0 } else { (whole.length() / STRETCH).ceil() };
    let mut stretches: Vec<Stretch> = Vec::new();
    for nth in 0..count as u32 {
        let [from, middle, to] = [0.0, 0.5, 1.0].map(|part| whole.at((f64::from(nth) + part) / count));
        let uprights = united(faces.iter().filter_map(|face| face.span(middle)).collect());
        let is_alike = |other: &[(f64, f64)]| {
            let same = |(a, b): (&(f64, f64), &(f64, f64))| (a.0 - b.0).abs().max((a.1 - b.1).abs()) < 0.01;
            other.len() == uprights.len() && other.iter().zip(&uprights).all(same)
        };
        match stretches.last_mut() {
            Some(last) if is_alike(&last.uprights) => last.border.segment.1 = to,
            _ => {
                stretches.push(Stretch { border: Border { segment: Segment(from, to), ..border }, uprights })
            }
        }
    }
    stretches
}

/// With those that meet made one.
fn united(mut spans: Vec<(f64, f64)>) -> Vec<(f64, f64)> {
    spans.sort_by(|a, b| a.0.total_cmp(&b.0));
    spans.dedup_by(|next, last| {
        let meets = next.0 <= last.1 + 0.01;
        last.1 = if meets { last.1.max(next.1) } else { last.1 };
        meets
    });
    spans
}
