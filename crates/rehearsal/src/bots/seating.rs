//! Who plays through which gate.
//!
//! A gate needs the scenes of only the ground that its players stand on, so neighbours should share one.
//! The venue is cut into a district for each gate, with equally many players, and a player's ticket names
//! the part of its crowd's spawn area that is in its district. The crowd lands as evenly as it would have.

use quayside_world::{Axis, Bounds, Lattice, Place, units};

use super::role::Role;
use crate::scenario::Scenario;

/// A narrower area would put its share of the crowd in single file.
const LEAST_SIDE: i32 = units(4.0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GateChoice {
    ByPlace,
    /// As a load balancer would: every gate gets players from everywhere.
    InTurn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seating {
    /// From 0. Districts with numbers close together are close together.
    pub district: usize,
    /// What its ticket says.
    pub area: Bounds,
}

/// One for each role.
pub fn seat(scenario: &Scenario, roles: &[Role], districts: usize, choice: GateChoice) -> Vec<Seating> {
    let anywhere = |(nth, role): (usize, &Role)| Seating {
        district: nth % districts,
        area: scenario.crowds[role.crowd].spawn,
    };
    let mut seatings: Vec<_> = roles.iter().enumerate().map(anywhere).collect();
    if choice == GateChoice::ByPlace {
        let mut landings: Vec<_> = expected_places(scenario).zip(&mut seatings).collect();
        divide(&mut landings, scenario.venue.bounds(), 0..districts);
    }
    seatings
}

/// Where the players would land if they all joined in order.
fn expected_places(scenario: &Scenario) -> impl Iterator<Item = Place> {
    scenario.crowds.iter().flat_map(|crowd| {
        let (lattice, mut cursor) = (Lattice::new(&scenario.venue, crowd.spawn), 0);
        (0..crowd.count).map(move |_| lattice.deal(&mut cursor).unwrap_or(crowd.spawn.min))
    })
}

/// Recursive bisection across the longer side.
fn divide(landings: &mut [(Place, &mut Seating)], ground: Bounds, districts: std::ops::Range<usize>) {
    let Some(spread) = Bounds::around(landings.iter().map(|(place, _)| *place)) else { return };
    if districts.len() == 1 {
        for (_, seating) in landings {
            **seating = Seating { district: districts.start, area: part_of(seating.area, ground) };
        }
        return;
    }
    let axis = if spread.extent(Axis::X) >= spread.extent(Axis::Y) { Axis::X } else { Axis::Y };
    landings.sort_by_key(|(place, _)| place.along(axis));
    let half = districts.len() / 2;
    let (low, high) = landings.split_at_mut(landings.len() * half / districts.len());
    let cut = high[0].0.along(axis);
    let (mut below, mut above) = (ground, ground);
    match axis {
        Axis::X => (below.max.x, above.min.x) = (cut, cut),
        Axis::Y => (below.max.y, above.min.y) = (cut, cut),
    }
    divide(low, below, districts.start..districts.start + half);
    divide(high, above, districts.start + half..districts.end);
}

/// What `spawn` has in `district`, widened inside `spawn` if that is only a sliver.
fn part_of(spawn: Bounds, district: Bounds) -> Bounds {
    let side = |axis| {
        let (least, most) = (spawn.min.along(axis), spawn.max.along(axis));
        let from = district.min.along(axis).min(most - LEAST_SIDE).max(least);
        (from, district.max.along(axis).max(from + LEAST_SIDE).min(most))
    };
    let ((x0, x1), (y0, y1)) = (side(Axis::X), side(Axis::Y));
    Bounds { min: Place { x: x0, y: y0 }, max: Place { x: x1, y: y1 } }
}

#[cfg(test)]
mod tests {
    use quayside_world::metres;

    use super::*;
    use crate::bots::role::deal;
    use crate::bots::tests::scenario;

    #[test]
    fn gates_get_equal_compact_shares_and_the_crowd_keeps_its_density() {
        let scenario = scenario("count = 20000\nspawn = \"pit\"");
        let seatings = seat(&scenario, &deal(&scenario), 25, GateChoice::ByPlace);
        for district in 0..25 {
            let own: Vec<_> = seatings.iter().filter(|seating| seating.district == district).collect();
            let [width, depth] = [Axis::X, Axis::Y].map(|axis| metres(own[0].area.extent(axis) as i32));
            assert_eq!(own.len(), 800);
            assert!(width.max(depth) < 20.0);
            assert!((5.2..5.95).contains(&(800.0 / width / depth)), "{width} by {depth}");
        }
    }
}
