//! Connections that players keep ready, in case their own gate fails. One costs a few packets a second, and
//! the cluster never hears of it.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::{Down, PlayerId, Reason, Seat, Time};

use super::bans::BanList;
use crate::connections::{Connections, SeatState};
use crate::context::Context;
use crate::outgoing::{ConnectionId, Outlet, SeatAttempt};

/// A gate whose last final tick is older than this is cut off, or the venue has stopped. Either way nobody
/// would gain by coming to it.
const OUT_OF_TOUCH_AFTER: Duration = Duration::from_secs(1);
pub const DRAINING: &str = "this gate is leaving; connect to another, and say hello there";

/// A ticket keeps one connection waiting, or it would be good for any amount of memory (P11).
#[derive(Debug, Default)]
pub struct Standbys(BTreeMap<PlayerId, (ConnectionId, Seat)>);

impl Standbys {
    pub fn add(
        &mut self,
        now: Time,
        player: PlayerId,
        SeatAttempt { outlet, seat, .. }: SeatAttempt,
        context: &Context,
        connections: &mut Connections,
    ) {
        if let Some((connection, seat)) = self.0.insert(player, (outlet.connection, seat))
            && stands_by(connections, connection, seat)
        {
            connections.close_seat(connection, seat, Reason::Displaced, "the same player stands by again");
        }
        if let Some(entry) = connections.entry(outlet.connection, seat) {
            entry.state = SeatState::StandingBy;
            say_ready(now, outlet, seat, context, connections);
        }
    }

    /// Forgets those that have ended, or have said hello.
    pub fn sweep(&mut self, connections: &mut Connections) {
        self.0.retain(|_, &mut (connection, seat)| stands_by(connections, connection, seat));
    }

    pub fn impose(&mut self, bans: &BanList, connections: &mut Connections) {
        for (_, (connection, seat)) in self.0.extract_if(.., |&player, _| bans.has(player)) {
            if stands_by(connections, connection, seat) {
                connections.close_seat(connection, seat, Reason::Banned, Reason::Banned.ending());
            }
        }
    }

    pub fn dismiss(&mut self, connections: &mut Connections) {
        self.sweep(connections);
        for (connection, seat) in std::mem::take(&mut self.0).into_values() {
            connections.close_seat(connection, seat, Reason::Draining, DRAINING);
        }
    }
}

pub fn say_ready(now: Time, outlet: Outlet, seat: Seat, context: &Context, connections: &mut Connections) {
    let Some(config) = context.config.as_ref().filter(|_| context.may_serve()) else { return };
    if now < config.terms.schedule.start_of(context.announcements.latest()) + OUT_OF_TOUCH_AFTER {
        connections.outgoing.send(outlet, seat, Down::Ready);
    }
}

fn stands_by(connections: &mut Connections, connection: ConnectionId, seat: Seat) -> bool {
    connections.entry(connection, seat).is_some_and(|entry| matches!(entry.state, SeatState::StandingBy))
}
