//! Finds each joiner a place where there is room.
//!
//! A join's place is written in the log, so nothing here has to repeat, and it may go by a headcount that is
//! half a second old. It need only keep piles from forming: the solver eases in whoever lands on somebody.

mod headcount;
mod overflow;

use std::sync::Arc;

use crate::{Bounds, Ground, Lattice, Place, PlayerRole, Tick, Venue};
pub use headcount::Headcount;
use headcount::{Cell, Occupancy};
use overflow::Overflow;

/// Bodies to the square metre at which an area has no more room. A little over what its lattice holds.
const FULL: f64 = 6.0;
/// An area counts as full if so many evenly spread places in a row have no room.
const MOST_TRIES: usize = 32;
/// How many tiles are searched in one tick, for all areas together: about a millisecond's work.
const TILES_A_TICK: usize = 2048;
/// Tickets may name any rectangle. Past this many that are full, the search of the least used starts again.
const MOST_OVERFLOWS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Landing {
    /// With the height of the floor there.
    At(Place, i32),
    /// There is none within walking, or none has been found yet. Ask again in a later tick.
    NoRoom,
    /// The area has no ground for that role.
    NoGround,
}

#[derive(Debug, Default)]
pub struct Landings {
    tick: Tick,
    occupancy: Occupancy,
    venue: Option<Arc<Venue>>,
    /// Of that venue.
    ground: Option<Arc<Ground>>,
    /// The most recently used is last.
    overflows: Vec<((Bounds, PlayerRole), Overflow)>,
    tiles_left: usize,
}

impl Landings {
    /// Starts on the joins of `tick`.
    pub fn begin(&mut self, tick: Tick, venue: &Arc<Venue>) {
        (self.tick, self.tiles_left) = (tick, TILES_A_TICK);
        if !self.venue.as_ref().is_some_and(|known| Arc::ptr_eq(known, venue)) {
            (self.venue, self.ground) = (Some(venue.clone()), Some(Ground::new(venue).into()));
            self.overflows.clear();
        }
    }

    pub fn lattice(&self, area: Bounds, role: PlayerRole) -> Lattice {
        Lattice::on(self.ground.clone().expect("a tick has begun"), area, role)
    }

    /// From now on goes by this headcount and the landings since, unless it has a later one.
    pub fn recount(&mut self, headcount: &Headcount) {
        if self.occupancy.recount(headcount) {
            self.overflows.iter_mut().for_each(|(_, overflow)| overflow.rewind());
        }
    }

    /// A place on the lattice if its area has room, and else the nearest free ground that one could walk to.
    /// `cursor` is as for [`Lattice::deal`].
    pub fn land(&mut self, lattice: &Lattice, cursor: &mut u64) -> Landing {
        let overflows = self.overflows.iter().any(|(area, it)| *area == key(lattice) && it.is_in_use());
        let mut landing = if overflows { Landing::NoRoom } else { self.inside(lattice, cursor) };
        if landing == Landing::NoRoom {
            landing = self.outside(lattice).map_or(Landing::NoRoom, |(place, z)| Landing::At(place, z));
        }
        if let Landing::At(place, _) = landing {
            self.occupancy.add(self.tick, place);
        }
        landing
    }

    fn inside(&self, lattice: &Lattice, cursor: &mut u64) -> Landing {
        for _ in 0..MOST_TRIES {
            let Some(place) = lattice.deal(cursor) else { return Landing::NoGround };
            let (cell, present) = (Cell::of(place), self.occupancy.count(Cell::of(place)));
            if present == 0 || f64::from(present) < FULL * lattice.ground_in(cell.bounds()) {
                return Landing::At(place, lattice.elevation(place).expect("it was dealt"));
            }
        }
        Landing::NoRoom
    }

    fn outside(&mut self, lattice: &Lattice) -> Option<(Place, i32)> {
        match self.overflows.iter().rposition(|(area, _)| *area == key(lattice)) {
            Some(at) => self.overflows[at..].rotate_left(1),
            None => {
                self.overflows.drain(..self.overflows.len().saturating_sub(MOST_OVERFLOWS - 1));
                self.overflows.push((key(lattice), Overflow::default()));
            }
        }
        let (_, overflow) = self.overflows.last_mut()?;
        overflow.next_free(lattice, &self.occupancy, &mut self.tiles_left)
    }
}

fn key(lattice: &Lattice) -> (Bounds, PlayerRole) {
    (lattice.area(), lattice.ground().1)
}
