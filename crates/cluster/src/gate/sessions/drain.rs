//! A gate that is leaving asks its players to move to another, and in the end closes those who have not.

use std::time::Duration;

use quayside_wire::{Down, Reason, Time};

use super::standby::Standbys;
use crate::gate::connections::Connections;

/// Players are asked this often, and so many times.
const NUDGE_EVERY: Duration = Duration::from_millis(300);
const NUDGES: u32 = 8;
pub const DRAINING: &str = "this gate is leaving; connect to another, and say hello there";

#[derive(Debug, Default)]
pub struct Drain {
    nudges: u32,
    next_nudge: Time,
}

impl Drain {
    pub fn wake(&mut self, now: Time, standbys: &mut Standbys, connections: &mut Connections) {
        if now < self.next_nudge {
            return;
        }
        *self = Drain { nudges: self.nudges.saturating_add(1), next_nudge: now + NUDGE_EVERY };
        if self.nudges > NUDGES {
            connections.close_players(Reason::Draining, DRAINING, |_| true);
        }
        standbys.dismiss(connections);
        for player in connections.players.iter_mut().filter(|player| !player.is_covered_only()) {
            player.traffic.expect_a_move(now);
            player.send(now, Down::Move { address: "" }, &mut connections.outgoing);
        }
    }

    pub fn next_wake(&self) -> Time {
        self.next_nudge
    }
}
