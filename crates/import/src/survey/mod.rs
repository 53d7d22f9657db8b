//! Chooses each cell's floor, as docs/venues.md tells it.

mod breadth;
mod faults;
mod ledges;
mod regions;

use quayside_world::{Footing, STEP, metres};

use crate::geometry::{Plane, Segment};
use crate::partition::{Border, HEADROOM, Partition};
use crate::problems::{Fault, Problems, Sighting};
use crate::soup::Soup;
use ledges::{Ledge, Ledges};
use regions::Regions;

const STEP_M: f64 = metres(STEP);
/// Surfaces that differ by no more than this belong together: tiers of seats, though one cannot walk up them.
const CLAMBER: f64 = 0.65;
const HIGHEST_FLOOR: f64 = 30.05;
/// A region with less than this share of the largest one's area is a [`Footing::Perch`].
const PERCH_SHARE: f64 = 0.1;
/// Where a face stands on a border, the border is looked at in stretches of this length.
const STRETCH: f64 = 0.05;

/// What a cell comes to.
#[derive(Clone, Copy)]
pub struct Top {
    pub footing: Footing,
    /// None where there is nothing at all.
    pub plane: Option<Plane>,
}

pub struct Survey {
    /// By cell.
    pub tops: Vec<Top>,
    /// Walls of no thickness, each with the height of its top.
    pub sheets: Vec<(Segment, f64)>,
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
    /// None if there is no floor.
    pub fn take(soup: &Soup, partition: &Partition, problems: &mut Problems) -> Option<Survey> {
        let stretches = partition.borders().into_iter().flat_map(|border| stretches(soup, border)).collect();
        let site = Site { soup, partition, stretches, ledges: Ledges::find(soup, partition, problems) };
        let mut floors = site.choose(problems);
        breadth::trim(&site, &mut floors);
        let regions = Regions::of_floors(&site, &floors);

        let main =
            floors.iter().flatten().map(|&it| &regions[it]).max_by(|a, b| a.area.total_cmp(&b.area))?;
        let deepest = main.lowest.min(main.highest - HIGHEST_FLOOR);
        let lowest = floors.iter().flatten().map(|&it| regions[it].lowest).filter(|&it| it >= deepest);
        let lowest = lowest.fold(main.lowest, f64::min);
        for floor in &mut floors {
            let is_out = |ledge: &Ledge| !(lowest - 0.01..=lowest + HIGHEST_FLOOR).contains(&ledge.height);
            if let Some(ledge) = floor.take_if(|&mut it| is_out(&site.ledges[it])) {
                problems.sight(site.sighting(Fault::OutOfHeight, ledge, regions.name(ledge)));
            }
        }
        faults::find(&site, &floors, problems);

        let top = |(cell, floor): (usize, &Option<usize>)| match *floor {
            Some(ledge) => {
                let is_perch = regions[ledge].area < PERCH_SHARE * main.area;
                let footing = if is_perch { Footing::Perch } else { Footing::Floor };
                Top { footing, plane: Some(site.ledges[ledge].plane) }
            }
            None => {
                let highest = partition.cells[cell].surfaces.last();
                Top { footing: Footing::Wall, plane: highest.map(|it| Plane::level(it.height)) }
            }
        };
        let sheet = |stretch: &Stretch| {
            Some((stretch.border.segment, stretch.bars(site.floors_at(stretch, &floors)?)?))
        };
        let sheets = site.stretches.iter().filter_map(sheet).collect();
        Some(Survey { tops: floors.iter().enumerate().map(top).collect(), sheets, lowest })
    }
}

impl Site<'_> {
    /// Of each cell's ledges, the lowest that is not inside something, or the highest that can be walked to from it.
    fn choose(&self, problems: &mut Problems) -> Vec<Option<usize>> {
        let regions = Regions::of(self, |_| true);
        let is_open = regions.open_air(self);
        let choose = |cell: usize| {
            let mut open = self.ledges.of(cell).filter(|&ledge| is_open[regions.name(ledge)]);
            let lowest = open.next()?;
            Some(open.rfind(|&ledge| regions.name(ledge) == regions.name(lowest)).unwrap_or(lowest))
        };
        let mut floors = Vec::from_iter((0..self.partition.cells.len()).map(choose));

        let mut overhead = vec![0.0; self.ledges.len()];
        for (cell, floor) in floors.iter().enumerate() {
            let Some(floor) = *floor else { continue };
            for ledge in self.ledges.of(cell).filter(|&ledge| ledge != floor && is_open[regions.name(ledge)])
            {
                if ledge > floor {
                    overhead[regions.name(ledge)] += self.partition.cells[cell].outline.area();
                    problems.sight(self.sighting(Fault::Roof, ledge, regions.name(ledge)));
                } else {
                    problems.sight(self.sighting(Fault::Overhang, floor, 0));
                }
            }
        }
        // Where a roof rests on a wall or juts out over nothing, it is the only ledge, and still no floor.
        let is_roof = |ledge: &mut usize| overhead[regions.name(*ledge)] > regions[*ledge].area / 2.0;
        floors.iter_mut().for_each(|floor| _ = floor.take_if(is_roof));
        floors
    }

    fn floors_at(&self, stretch: &Stretch, floors: &[Option<usize>]) -> Option<[&Ledge; 2]> {
        let [a, b] = stretch.border.cells;
        Some([&self.ledges[floors[a]?], &self.ledges[floors[b]?]])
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
