//! What a lane remembers of the ticks that it has stepped, to serve whoever is behind.

use std::collections::VecDeque;

use quayside_cluster::protocol::message::Report;
use quayside_cluster::protocol::packed::Packed;
use quayside_world::{Body, StateSum, TICKS_PER_SECOND, Tick};

/// As far back as players can ask for the exact state of a body, and a second for the question to get here.
pub const KEPT_TICKS: u64 = quayside_wire::KEPT_TICKS + TICKS_PER_SECOND;

#[derive(Debug)]
pub struct Stepped {
    pub tick: Tick,
    /// By id.
    pub bodies: Packed<Body>,
    /// Of those.
    pub sum: StateSum,
    /// None for an empty lot, and for the checkpoint that the lane started from.
    pub report: Option<Report>,
}

/// Consecutive ticks.
#[derive(Debug, Default)]
pub struct History(VecDeque<Stepped>);

impl History {
    /// It reaches back to the latest checkpoint, so that a twin or a neighbour can start from that. The log seals no tick far
    /// beyond it, which bounds this.
    pub fn push(&mut self, stepped: Stepped, checkpoint: Tick) {
        let oldest = (stepped.tick - KEPT_TICKS).min(checkpoint);
        assert!(self.0.back().is_none_or(|last| last.tick.next() == stepped.tick), "a lane skipped a tick");
        self.0.push_back(stepped);
        while self.0.front().is_some_and(|first| first.tick < oldest) {
            self.0.pop_front();
        }
    }

    fn first(&self) -> Option<Tick> {
        self.0.front().map(|first| first.tick)
    }

    pub fn bodies(&self, tick: Tick) -> Option<&Packed<Body>> {
        self.at(tick).map(|stepped| &stepped.bodies)
    }

    pub fn at(&self, tick: Tick) -> Option<&Stepped> {
        self.0.get(tick.0.checked_sub(self.first()?.0)? as usize)
    }

    pub fn from(&self, tick: Tick) -> impl Iterator<Item = &Stepped> {
        self.0.iter().skip(self.first().map_or(0, |first| tick.since(first) as usize))
    }
}
