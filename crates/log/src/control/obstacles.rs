//! What keeps newcomers out, for an operator who asks. The log holds some of it, and the rest only the leader knows.

use std::time::Duration;

use quayside_cluster::protocol::calls::Obstacle;
use quayside_cluster::{Address, Message};
use quayside_wire::Time;

use super::areas::Areas;
use super::directory::is_current;
use super::state::ControlState;

/// A gate asks for sanctions ten times in this long.
const LATELY: Duration = Duration::from_secs(1);

impl ControlState {
    pub(super) fn obstacles(&self) -> Vec<Obstacle> {
        let logged = self.open_cluster_state();
        those_that_hold([(Obstacle::Closed, logged.closed), (Obstacle::Overloaded, logged.overloaded)])
    }
}

/// When the leader last heard any gate, and one that called itself overloaded.
#[derive(Debug, Default)]
pub struct DoorWatch {
    gate: Time,
    overloaded_gate: Time,
}

impl DoorWatch {
    pub fn overhear(&mut self, now: Time, from: Address, message: &Message) {
        match message {
            Message::PullSanctions(_) | Message::Hail(_) if matches!(from, Address::Gate(_)) => {
                self.gate = now
            }
            Message::SessionRequest(request) if request.crowded => self.overloaded_gate = now,
            _ => {}
        }
    }

    pub fn obstacles(&self, now: Time, state: &ControlState, capacity: u32, areas: &Areas) -> Vec<Obstacle> {
        let has_lots = state.cluster_state.as_ref().is_some_and(|it| !it.assignment.by_lot.is_empty());
        let is_uncounted = !state.members.is_empty() && !areas.knows_where_everyone_is();
        those_that_hold([
            (Obstacle::Full, state.members.len() - state.leaving.len() >= capacity as usize),
            (Obstacle::NoGround, areas.is_venue_full),
            (Obstacle::FullArea, areas.is_any_full() && !areas.is_venue_full),
            (Obstacle::RulesFull, state.memos.is_full()),
            (Obstacle::OverloadedGate, now < self.overloaded_gate + LATELY),
            (Obstacle::Queue, state.waitlist.waiting().len() > 0),
            (Obstacle::NoGate, now >= self.gate + LATELY),
            (Obstacle::Waiting, !has_lots || !is_current(state, now) || is_uncounted),
        ])
    }
}

fn those_that_hold<const N: usize>(all: [(Obstacle, bool); N]) -> Vec<Obstacle> {
    all.into_iter().filter_map(|(obstacle, holds)| holds.then_some(obstacle)).collect()
}
