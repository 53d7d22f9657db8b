//! Someone with no body, whom the steward bans again and again. They keep coming to every gate on new
//! connections, to watch or to stand by, so a gate's own copy of the ban list must put them out.

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::GateId;
use quayside_gate::ConnectionId;
use quayside_wire::{Area, PlayerId, Profile, Purpose, Seat, SessionId, Ticket, Time, Up, VERSION};
use quayside_world::PlayerRole;

use super::Show;
use crate::event_queue::SimEvent;

/// Beyond every player's. It is also the low half of their connections' ids.
pub const GATECRASHER: usize = 0xffff;

impl Show {
    /// The `nth` try.
    pub(super) fn crash_a_gate(&mut self, nth: u64) {
        let profile = Profile { role: PlayerRole::Spectator, ..Profile::default() };
        let ticket = Ticket::new(PlayerId(GATECRASHER as u64), Area::Anywhere, Time(1 << 52));
        let ticket = &self.issuer.issue(&Ticket { profile, ..ticket });
        let gates = u64::from(self.script.gates);
        let (session, purpose) = (SessionId(nth), Purpose::Join);
        let message = match nth / gates % 2 {
            0 => Up::Hello { version: VERSION, attempt: 1, session, purpose, ticket },
            _ => Up::StandBy { ticket },
        };
        let mut packet = Vec::new();
        message.encode(Seat(0), &mut packet);
        let gate = Address::Gate(GateId((nth % gates) as u16));
        let connection = ConnectionId(nth << 16 | GATECRASHER as u64);
        self.queue.after(Duration::ZERO, SimEvent::Up { gate, connection, packet });
    }
}
