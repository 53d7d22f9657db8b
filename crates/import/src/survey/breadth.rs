//! Which part of a region is broad enough to stand on, as a platform is and the fence that is flush with it is not.
//!
//! That is the set of cells with the most area to spare, once each metre of its edge has been paid for. It is a minimum
//! cut, so it does not depend on how finely the cells were cut. Each cell pays for its own outer edge, and passes what
//! is left to neighbours that are short, across each border no more than that would cost as an edge. This is Goldberg and
//! Tarjan's push and relabel, with every label found anew in each round.

use super::regions::{Region, Regions};
use super::{Floors, Site};

/// A floor with less area than this for each metre of its edge is too narrow to stand on, like a wall's top.
const NARROWEST: f64 = 0.2;

/// One side of a border between two cells.
struct Link {
    to: usize,
    /// Where the other side is, among that cell's links.
    back: usize,
    /// The area that can still be passed this way.
    room: f64,
}

/// By ledge.
struct Flow {
    spare: Vec<f64>,
    links: Vec<Vec<Link>>,
}

pub fn is_narrow(region: &Region) -> bool {
    region.area < NARROWEST * region.edge
}

/// Of each region that is too narrow as a whole, leaves only the floors that are broad enough without the rest.
pub fn trim(site: &Site, floors: &mut Floors) {
    let regions = Regions::of_floors(site, floors);
    let narrow =
        Floors(floors.0.iter().zip(0..).map(|(&is, ledge)| is && is_narrow(&regions[ledge])).collect());
    let mut flow = Flow::among(site, &narrow);
    loop {
        let (order, distances) = flow.distances_to_a_shortfall();
        if order.iter().all(|&cell| flow.spare[cell] <= 0.0) {
            return order.into_iter().for_each(|ledge| floors.0[ledge] = false);
        }
        order.into_iter().rev().for_each(|cell| flow.pass_on(cell, &distances));
    }
}

impl Flow {
    fn among(site: &Site, floors: &Floors) -> Flow {
        let outlines = (0..site.ledges.len())
            .map(|it| &site.partition.cells[site.ledges[it].cell].outline)
            .zip(&floors.0);
        let spare = outlines
            .map(|(it, &is_floor)| if is_floor { it.area() - NARROWEST * it.perimeter() } else { 0.0 });
        let mut flow = Flow { spare: spare.collect(), links: floors.0.iter().map(|_| Vec::new()).collect() };
        for stretch in &site.stretches {
            for [a, b] in
                floors.pairs(site, stretch).filter(|pair| stretch.joins(pair.map(|it| &site.ledges[it])))
            {
                let room = NARROWEST * stretch.border.segment.length();
                for (from, to, back) in [(a, b, flow.links[b].len()), (b, a, flow.links[a].len())] {
                    flow.spare[from] += room;
                    flow.links[from].push(Link { to, back, room });
                }
            }
        }
        flow
    }

    /// The cells that are short or can pass area to one that is, from the nearest, and for each cell how near that is.
    fn distances_to_a_shortfall(&self) -> (Vec<usize>, Vec<Option<usize>>) {
        let mut distances = Vec::from_iter(self.spare.iter().map(|&spare| (spare < 0.0).then_some(0)));
        let mut order = Vec::from_iter((0..distances.len()).filter(|&cell| distances[cell].is_some()));
        let mut done = 0;
        while let Some(&cell) = order.get(done) {
            for link in &self.links[cell] {
                if distances[link.to].is_none() && self.links[link.to][link.back].room > 0.0 {
                    distances[link.to] = distances[cell].map(|distance| distance + 1);
                    order.push(link.to);
                }
            }
            done += 1;
        }
        (order, distances)
    }

    fn pass_on(&mut self, cell: usize, distances: &[Option<usize>]) {
        for nth in 0..self.links[cell].len() {
            let Link { to, back, room } = self.links[cell][nth];
            let passed = room.min(self.spare[cell]);
            if passed > 0.0 && distances[to].map(|distance| distance + 1) == distances[cell] {
                self.spare[cell] -= passed;
                self.spare[to] += passed;
                self.links[cell][nth].room -= passed;
                self.links[to][back].room += passed;
            }
        }
    }
}
