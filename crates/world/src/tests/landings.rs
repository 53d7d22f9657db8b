//! Joiners land where there is room, on ground that they could have walked to.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::scenes::{Movement, Role, Scene};
use crate::{
    Block, Body, Bounds, Headcount, Landing, Landings, Lattice, Place, Solver, Venue, metres, units,
};

/// A scene, and a door that hears where everyone is five times a second, 400 ms late.
struct Show {
    scene: Scene,
    venue: Arc<Venue>,
    landings: Landings,
    headcounts: VecDeque<Headcount>,
    cursor: u64,
    landed: Vec<Place>,
    most_pairs_a_body: f64,
}

impl Show {
    fn new(side: f64, walls: &[[f64; 4]]) -> Show {
        let blocks = walls.iter().map(|&rect| Block {
            rect: Bounds::from_metres(rect),
            height: units(2.0),
            underside: 0,
        });
        let venue = Venue::hall(Place::from_metres(side, side), blocks.collect());
        Show {
            scene: Scene::new(venue.clone(), 1),
            venue: venue.into(),
            landings: Landings::default(),
            headcounts: VecDeque::new(),
            cursor: 0,
            landed: Vec::new(),
            most_pairs_a_body: 0.0,
        }
    }

    /// For so many ticks, lets in up to 512 a tick, as the control group does, until `count` have landed.
    fn admit(&mut self, area: [f64; 4], count: usize, ticks: usize) {
        let (lattice, mut solver) = (Lattice::new(&self.venue, Bounds::from_metres(area)), Solver::default());
        for _ in 0..ticks {
            let (tick, scene) = (self.scene.tick.next(), &mut self.scene);
            if tick.0.is_multiple_of(6) {
                self.headcounts.push_back(Headcount::of(tick, scene.bodies.iter().map(Body::place)));
                if self.headcounts.len() > 2 {
                    self.landings.recount(&self.headcounts.pop_front().unwrap());
                }
            }
            self.landings.begin(tick, &self.venue);
            for _ in 0..(count - self.landed.len()).min(512) {
                if let Landing::At(place, _) = self.landings.land(&lattice, &mut self.cursor) {
                    scene.join(place, Role::default());
                    self.landed.push(place);
                }
            }
            solver.advance(&scene.ground, &mut scene.bodies.clone(), scene.bodies.len());
            let pairs = solver.near_count() as f64 / scene.bodies.len() as f64;
            self.most_pairs_a_body = self.most_pairs_a_body.max(pairs);
            scene.step();
        }
    }

    fn landed_in(&self, rect: [f64; 4]) -> usize {
        self.landed.iter().filter(|&&place| Bounds::from_metres(rect).contains(place)).count()
    }
}

/// A pen from 10 to 16 m, with a gap of this width that starts at `x` in its south wall.
fn pen(x: f64, gap: f64) -> Show {
    let (west, east) = ([9.9, 9.9, 10.0, 16.1], [16.0, 9.9, 16.1, 16.1]);
    Show::new(30.0, &[west, east, [9.9, 16.0, 16.1, 16.1], [9.9, 9.9, x, 10.0], [x + gap, 9.9, 16.1, 10.0]])
}

const PEN: [f64; 4] = [10.0, 10.0, 16.0, 16.0];
const IN_THE_PEN: [f64; 4] = [12.0, 14.0, 14.0, 15.0];

/// A pressing pit has 3 pairs a body.
#[test]
fn a_rush_through_a_doorway_costs_no_more_than_a_pit_and_lands_around_it() {
    let mut show = Show::new(60.0, &[]);
    show.admit([29.0, 30.0, 31.0, 31.0], 4000, 10);
    assert_eq!(show.landed.len(), 4000);
    assert!(show.most_pairs_a_body < 3.0, "{} pairs a body", show.most_pairs_a_body);
    // At four to the square metre they fill a disc of 18 m.
    assert!(show.landed.iter().all(|at| (metres(at.x) - 30.0).hypot(metres(at.y) - 30.5) < 20.0));
}

#[test]
fn an_empty_area_takes_all_that_its_lattice_holds() {
    for (area, count) in [([10.0, 10.0, 40.0, 40.0], 5040), ([10.7, 11.3, 15.7, 15.3], 112)] {
        let mut show = Show::new(60.0, &[]);
        show.admit(area, count, 12);
        assert_eq!(show.landed_in(area), count);
    }
}

#[test]
fn those_who_find_a_pen_full_land_outside_its_gate_and_not_behind_its_wall() {
    for x in [12.0, 12.1, 12.25, 12.33, 12.4] {
        let mut show = pen(x, 0.5);
        show.admit(IN_THE_PEN, 200, 3);
        assert_eq!(show.landed.len(), 200, "with the gate at {x}");
        assert_eq!(show.landed_in([0.0, 0.0, 30.0, 10.0]) + show.landed_in(PEN), 200);
    }
}

#[test]
fn those_who_find_a_closed_pen_full_wait_until_there_is_room() {
    let mut show = pen(12.1, 0.3);
    show.admit(IN_THE_PEN, 5000, 600);
    let inside = show.landed.len();
    assert!((120..=216).contains(&inside), "{inside} are in 36 square metres");
    assert_eq!(show.landed_in(PEN), inside, "nobody got through the slit");

    show.scene.bodies.truncate(inside - 50);
    show.scene.roles.truncate(inside - 50);
    show.admit(IN_THE_PEN, 5000, 30);
    assert!(show.landed.len() > inside + 20);
}

#[test]
fn joiners_do_not_land_in_a_crush_that_has_walked_into_their_area() {
    let mut show = Show::new(60.0, &[]);
    let press = Movement::Press { to: Place::from_metres(30.0, 30.0) };
    show.scene.fill(Bounds::from_metres([20.0, 20.0, 40.0, 40.0]), 2400, press.into());
    show.admit([28.0, 28.0, 32.0, 32.0], 0, 240);
    show.admit([28.0, 28.0, 32.0, 32.0], 300, 3);
    assert_eq!((show.landed.len(), show.landed_in([24.0, 24.0, 36.0, 36.0])), (300, 0));
}
