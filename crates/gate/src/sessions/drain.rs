//! A gate that is leaving asks its players to move to another, and in the end closes those who have not.

use std::time::Duration;

use quayside_wire::{Reason, Time};

use super::standby::{DRAINING, Standbys};
use crate::connections::Connections;
use crate::peers::PeerTable;
use crate::players::Duty;
use crate::players::Player;

/// Players are asked this often, and so many times.
const NUDGE_EVERY: Duration = Duration::from_millis(300);
const NUDGES: u32 = 8;
/// One who is on their way is served for longer: from far off, each gate that turns out to be leaving too costs them 2 s.
const MOST_NUDGES: u32 = 15;
/// A client pings both of its gates more often than this.
const GONE_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct Drain {
    nudges: u32,
    next_nudge: Time,
}

impl Drain {
    pub fn wake(
        &mut self,
        now: Time,
        peers: &PeerTable,
        standbys: &mut Standbys,
        connections: &mut Connections,
    ) {
        if now < self.next_nudge {
            return;
        }
        *self = Drain { nudges: self.nudges.saturating_add(1), next_nudge: now + NUDGE_EVERY };
        if self.nudges > NUDGES {
            let may_wait = self.nudges <= MOST_NUDGES && peers.iter().any(|peer| peer.address.is_some());
            connections.close_players(Reason::Draining, DRAINING, |player| {
                !(may_wait && is_on_their_way(now, player))
            });
        }
        standbys.dismiss(connections);
        for mut player in connections.players.iter_mut().filter(|player| !player.is_covered_only()) {
            player.ask_to_move(now, "", &mut connections.outgoing);
        }
    }

    pub fn next_wake(&self) -> Time {
        self.next_nudge
    }
}

/// Whether the player is still there, and has a client that goes where it is told.
fn is_on_their_way(now: Time, player: &Player) -> bool {
    let follows = match &*player.duty {
        Duty::Serve(partnership) => partnership.is_understood(),
        Duty::Hushed { .. } | Duty::Cover(_) => true,
        Duty::Spectate => false,
    };
    follows && now < player.heard.arrived() + GONE_AFTER
}
